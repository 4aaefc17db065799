package stores

// Words returns the words of each statement in some SQL, in lower case and without comments, casts or the qualifiers of names.
func Words(sql string) (statements [][]string) {
	for _, tokens := range splitSQL(sql) {
		statements = append(statements, wordsOf(tokens))
	}
	return statements
}

// ReadsClock reports whether a word of SQL gives the time.
func ReadsClock(word string) bool { return sqlClocks[word] }

// Quote puts a statement or a command on one short line.
func Quote(text string) string { return abridge(text) }

// ShowParameter returns a bound value in words, with readings of a clock masked.
func ShowParameter(b []byte, isBinary bool, clock int64) string {
	shown, _ := showParameter(b, isBinary, 0, clock)
	return shown
}
