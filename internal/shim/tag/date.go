package tag

// A date is a time and its hash, which a service writes into an abi.StandingNotice. Whoever has only seen
// the notice cannot give it a later one.

// DateSize is the length of a date.
const DateSize = 16

// PutDate writes the date of an incarnation's notice at the start of b.
func PutDate(b []byte, secret, incarnation uint64, time int64) {
	for i := range 8 {
		b[i] = byte(time >> (8 * i))
	}
	sum := Hash(secret, ForDate, incarnation, b[:8])
	for i := range 8 {
		b[8+i] = byte(sum >> (8 * i))
	}
}

// ReadDate returns the time in a date, and whether one of the fleet's services wrote it for this incarnation.
func ReadDate(date [DateSize]byte, secret, incarnation uint64) (time int64, genuine bool) {
	var sum uint64
	for i := range 8 {
		time, sum = time|int64(date[i])<<(8*i), sum|uint64(date[8+i])<<(8*i)
	}
	return time, sum == Hash(secret, ForDate, incarnation, date[:8])
}
