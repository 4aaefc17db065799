package mysql

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// The capabilities that a login may ask for.
const (
	withDatabase, protocol41, secureConnection, manyStatements, manyResults = 1 << 3, 1 << 9, 1 << 15, 1 << 16, 1 << 17
	namesPlugin, hasAttributes, dropsEOF                                    = 1 << 19, 1 << 20, 1 << 24
)

const fixedOptions = 32 // bytes

// adminOptions are those of a client of our own, in UTF-8.
var adminOptions = append(binary.LittleEndian.AppendUint32(nil, 1|protocol41|secureConnection|manyStatements|manyResults|namesPlugin), append([]byte{0, 0, 0, 1, 45}, make([]byte, 23)...)...)

// A client is a connection to a scratch server.
type client struct {
	*engine.Wire
	greeting     []byte
	capabilities uint32
}

// logIn lets a client in with some options, and returns the server's last word. See preamble.MySQLOptions.
func (c *client) logIn(options []byte) (answer []byte, err error) {
	onePacket := new(Engine).CutRequest
	if c.greeting, err = c.Call(nil, onePacket); err != nil {
		return nil, err
	}
	c.capabilities = binary.LittleEndian.Uint32(options)&^hasAttributes | namesPlugin
	login := slices.Concat(binary.LittleEndian.AppendUint32(nil, c.capabilities), options[4:fixedOptions], []byte("root\x00\x00"))
	if c.capabilities&withDatabase != 0 {
		login = append(append(login, options[fixedOptions:]...), 0)
	}
	answer, err = c.Call(packet(1, login, []byte("mysql_native_password\x00")), onePacket)
	for err == nil && answer[headerSize] == eof { // it asks for another kind of password
		answer, err = c.Call(packet(answer[3]+1), onePacket)
	}
	return answer, err
}

// threadAt returns where a greeting has the number of its connection. The first part of its challenge follows.
func threadAt(greeting []byte) int { return headerSize + bytes.IndexByte(greeting[headerSize:], 0) + 1 }

// withoutChance returns a greeting whose number and challenge are the same in every rerun.
func withoutChance(greeting []byte) []byte {
	const firstPart, between, secondPart = 4 + 8, 19, 12
	greeting = slices.Clone(greeting)
	rest := greeting[threadAt(greeting):]
	copy(rest, strings.Repeat("x", firstPart))
	copy(rest[firstPart+between:], strings.Repeat("x", secondPart))
	return greeting
}

// cutter returns what gives the size of a request's answer, or 0 until that is whole.
func (c *client) cutter(request []byte) func([]byte) int {
	return func(b []byte) int {
		size, whole := new(Engine).CutAnswer(request, b)
		isDescribed := whole && request[headerSize] == prepare && b[headerSize] == okay && binary.LittleEndian.Uint32(b[headerSize+5:]) != 0
		if !whole || isDescribed && c.capabilities&dropsEOF == 0 && !bytes.HasPrefix(b[size-eofSize-headerSize:], []byte{eofSize, 0, 0}) {
			return 0
		}
		return size
	}
}

// call makes a request that waits for no other.
func (c *client) call(request []byte) ([]byte, error) { return c.Call(request, c.cutter(request)) }

// run returns the rows of some SQL. A null is "".
func (c *client) run(sql string) (rows [][]string, err error) {
	const null = 0xfb
	answer, err := c.call(queryOf(sql))
	if err != nil {
		return nil, err
	}
	for _, x := range resultsIn(answer) {
		if x.refusal != "" {
			return nil, fmt.Errorf("%s: %s", stores.Quote(sql), x.words())
		}
		for _, rest := range x.rows {
			row := make([]string, x.columns)
			for i := range row {
				isNull := rest[0] == null
				size, value := number(rest)
				if rest = value; !isNull {
					row[i], rest = string(value[:size]), value[size:]
				}
			}
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// code and words are those of a result's refusal.
func (x result) code() uint16 {
	return binary.LittleEndian.Uint16([]byte(x.refusal + "\x00\x00\x00")[1:])
}

func (x result) words() string {
	const beforeWords = 9
	return x.refusal[min(beforeWords, len(x.refusal)):]
}

var (
	dumpedDatabase = regexp.MustCompile(`^-- Host: .*Database: (\S+)`)
	aboutEvent     = regexp.MustCompile(`(?is)^(/\*!\d+ )?(CREATE\b[^(]*?\bEVENT\s[^(]*\bON\s+SCHEDULE|DROP EVENT)\b`)
	// notForACopy matches the lines of a dump that are about replication, or are for the client.
	notForACopy = regexp.MustCompile(`^(/\*M?!999999|SET @@GLOBAL\.|SET @@SESSION\.SQL_LOG_BIN|CHANGE (MASTER|REPLICATION))`)
)

// load runs the output of mysqldump, which may be gzipped. A statement there ends at the end of a line.
// Until it names a database, it is of the given one. Its scheduled events are not made, but returned. They are nil unless it looked for any.
func (c *client) load(dump, database string) (events []string, err error) {
	file, err := os.Open(dump)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in := bufio.NewReader(file)
	if magic, _ := in.Peek(2); string(magic) == "\x1f\x8b" { // an empty dump has none
		unzipped, err := gzip.NewReader(in)
		if err != nil {
			return nil, err
		}
		in = bufio.NewReader(unzipped)
	}
	var statement string
	for delimiter := ";"; err == nil; {
		line, readErr := in.ReadString('\n')
		bare := strings.TrimSpace(line)
		switch named := dumpedDatabase.FindStringSubmatch(bare); {
		case statement == "" && named != nil:
			err = c.useNew(named[1])
		case statement == "" && strings.HasPrefix(bare, "DELIMITER "):
			delimiter = strings.TrimSpace(bare[len("DELIMITER "):])
		case statement == "" && strings.HasPrefix(bare, "-- Dumping events for database"):
			events = append(events, "")
		case statement == "" && (bare == "" || strings.HasPrefix(bare, "--")):
		case strings.HasSuffix(bare, delimiter):
			if statement += strings.TrimSuffix(bare, delimiter); aboutEvent.MatchString(statement) {
				events = append(events, statement)
			} else if !notForACopy.MatchString(statement) {
				err = c.runIn(database, statement)
			}
			statement = ""
		case statement != "" || !strings.HasSuffix(bare, "*/") || !notForACopy.MatchString(bare):
			statement += line
		}
		if errors.Is(readErr, io.EOF) {
			break
		}
		err = errors.Join(err, readErr)
	}
	if err != nil {
		return nil, fmt.Errorf("loading %s: %w", dump, err)
	}
	return events, nil
}

func (c *client) useNew(database string) error {
	_, err := c.run(fmt.Sprintf("create database if not exists `%s`; use `%[1]s`", strings.ReplaceAll(database, "`", "``")))
	return err
}

// runIn runs a statement, in some database if it needs one and none is selected. That may be "".
func (c *client) runIn(database, statement string) error {
	_, err := c.run(statement)
	switch {
	case err == nil || !strings.HasSuffix(err.Error(), "No database selected"):
		return err
	case database == "":
		return errors.New("neither the dump nor a recorded login names the database; make the dump with --databases")
	}
	if err = c.useNew(database); err == nil {
		_, err = c.run(statement)
	}
	return err
}
