package format

import "fmt"

// From Version2 on, a summary ends in a count of sections, and then each one's number and content.
//
// A new field goes in a new section, with the next number. A released section never changes. A reader
// leaves the fields of an absent section zero, and refuses a number that it does not know, since any
// section may bear on a seal.
var sections = []section{
	{1, (*coder).clocksAndEnds},
	{2, (*coder).levels},
	{3, (*coder).latestLevels},
	{4, (*coder).membership},
	{5, (*coder).clocks},
	{6, (*coder).callers},
	{10, (*coder).frames},
	{11, (*coder).uploads},
	{14, (*coder).offloads},
	{15, (*coder).leadingLogs},
	{17, (*coder).skipConnectionTimes},
	{18, (*coder).newestHost},
	{19, (*coder).provisionalRuns},
	{20, (*coder).skipDatagramSamples},
	{22, (*coder).statement},
	{25, (*coder).backends},
	{27, (*coder).copied},
}

// retired has the sections that are only read.
var retired = map[uint64]bool{17: true, 20: true}

type section struct {
	number uint64
	code   func(*coder, *Summary)
}

func (c *coder) writeSections(s *Summary) {
	c.uint(uint64(len(sections) - len(retired)))
	for _, section := range sections {
		if !retired[section.number] {
			c.uint(section.number)
			section.code(c, s)
		}
	}
}

func (c *coder) readSections(s *Summary) error {
	unread := sections // a summary has its sections in this order, each at most once
	for left := c.uint(0); left > 0 && !c.failed; left-- {
		number := c.uint(0)
		for len(unread) > 0 && unread[0].number != number {
			unread = unread[1:]
		}
		if c.failed {
			break
		}
		if len(unread) == 0 {
			return fmt.Errorf("summary with section %d: %w", number, ErrVersion)
		}
		unread[0].code(c, s)
		unread = unread[1:]
	}
	return nil
}
