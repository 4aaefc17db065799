//go:build repriselibrary

package runtime

import "reprise.dev/reprise/internal/shim/port"

func repriseFitProcessor(setup *port.Setup) { setup.Clock = vdsoClockgettimeSym }
