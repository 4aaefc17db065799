package tag

// A date is when a service began, the present time, and their hash. The service writes it into an abi.StandingNotice.
// Whoever has only seen the notice cannot give it another.

// DateSize is the length of a date.
const DateSize = 24

// PutDate writes the date of an incarnation's notice at the start of b.
func PutDate(b []byte, secret, incarnation uint64, began, time int64) {
	for i := range 8 {
		b[i], b[8+i] = byte(began>>(8*i)), byte(time>>(8*i))
	}
	sum := Hash(secret, ForDate, incarnation, b[:16])
	for i := range 8 {
		b[16+i] = byte(sum >> (8 * i))
	}
}

// ReadDate returns the times in a date, and whether one of the fleet's services wrote it for this incarnation.
func ReadDate(date [DateSize]byte, secret, incarnation uint64) (began, time int64, genuine bool) {
	var sum uint64
	for i := range 8 {
		began, time, sum = began|int64(date[i])<<(8*i), time|int64(date[8+i])<<(8*i), sum|uint64(date[16+i])<<(8*i)
	}
	return began, time, sum == Hash(secret, ForDate, incarnation, date[:16])
}
