package recorder

import "time"

// On a busy machine, a peer must not be taken for one that is down.
func init() { pinSurveyTimeout = 15 * time.Second }
