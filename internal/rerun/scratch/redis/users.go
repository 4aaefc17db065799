package redis

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A copy lets anyone do anything, and no snapshot has the real server's ACL. A client that logs in under a name of its own probably has one.
// A command that the real server is not recorded to have taken is then a premise.

// users is an image's part in this file.
type users struct {
	hasUser bool            // some recorded client logs in by name
	taken   map[string]bool // the commands that were answered, and not refused
}

// namesUser reports whether a command logs in as another user than the default one.
func namesUser(args []string) bool {
	at := slices.IndexFunc(args, func(arg string) bool { return strings.EqualFold(arg, "auth") })
	return at >= 0 && (args[0] == "auth" || args[0] == "hello") && len(args) > at+2 && args[at+1] != "default"
}

// noteUser takes a recorded request.
func (u *users) noteUser(r *engine.Request) {
	u.hasUser = u.hasUser || namesUser(detailOf(r).args)
	if len(r.Answer) > 0 && !strings.HasPrefix(string(r.Answer), "-NOPERM") {
		u.taken[r.Statement] = true
	}
}

// Premise is for engine.Premised.
func (m *image) Premise(r *engine.Request) string {
	if m.taken[r.Statement] || !m.hasUser && !detailOf(r).isOfUser {
		return ""
	}
	return "its user's ACL allows " + strings.ToUpper(r.Statement)
}
