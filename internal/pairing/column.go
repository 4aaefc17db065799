package pairing

import (
	"encoding/binary"
	"iter"
	"sort"
)

// A row is a value that can be stored as a few numbers. Those of successive rows should differ by little.
type row[T any] interface {
	numbers() rowNumbers
	of(rowNumbers) T
}

type rowNumbers [5]int64

// blockRows is how many rows are decoded at once.
const blockRows = 32

// A column is a list that takes about a third of a slice's memory. All but its last rows are in blocks,
// in which each number is a varint of its difference from the row before.
type column[T row[T]] struct {
	blocks []string
	tail   []T
}

func (c *column[T]) len() int { return len(c.blocks)*blockRows + len(c.tail) }

func (c *column[T]) add(value T) {
	c.tail = append(c.tail, value)
	if len(c.tail) < blockRows {
		return
	}
	var last rowNumbers
	block := make([]byte, 0, 16*blockRows)
	for _, value := range c.tail {
		for i, n := range value.numbers() {
			block, last[i] = binary.AppendVarint(block, n-last[i]), n
		}
	}
	c.blocks, c.tail = append(c.blocks, string(block)), c.tail[:0]
}

// decode appends a block's first rows, up to the given number.
func (c *column[T]) decode(rows []T, block, most int) []T {
	var zero T
	var last rowNumbers
	b := c.blocks[block]
	for range most {
		for i := range last {
			n, size := binary.Varint([]byte(b[:min(len(b), binary.MaxVarintLen64)]))
			b, last[i] = b[size:], last[i]+n
		}
		rows = append(rows, zero.of(last))
	}
	return rows
}

func (c *column[T]) all() iter.Seq[T] {
	return func(yield func(T) bool) {
		r := reader[T]{column: c}
		for i := 0; i < c.len() && yield(r.at(i)); i++ {
		}
	}
}

// A reader gives one goroutine a column's rows by index. It is quick for rows that are near the last.
type reader[T row[T]] struct {
	*column[T]
	block int
	rows  []T // of that block, or none
}

func (r *reader[T]) at(i int) T {
	block := i / blockRows
	if block == len(r.blocks) {
		return r.tail[i%blockRows]
	}
	if block != r.block || len(r.rows) == 0 {
		r.block, r.rows = block, r.decode(r.rows[:0], block, blockRows)
	}
	return r.rows[i%blockRows]
}

// search is sort.Search over the rows.
func (r *reader[T]) search(reached func(T) bool) int {
	block := r.block
	if len(r.rows) == 0 || reached(r.rows[0]) || !reached(r.rows[blockRows-1]) {
		var first [1]T
		block = max(0, sort.Search(len(r.blocks), func(i int) bool { return reached(r.decode(first[:0], i, 1)[0]) })-1)
	}
	from, to := block*blockRows, (block+1)*blockRows
	if block >= len(r.blocks)-1 {
		to = r.len()
	}
	return from + sort.Search(to-from, func(i int) bool { return reached(r.at(from + i)) })
}
