package agent

import (
	"context"
	"time"

	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/nat"
)

// watchTranslations begins to follow the machine's address translation, before any service is recorded. The caller
// must run follow. A simulation has no machine, and gets no translator.
func (a *agent) watchTranslations() (translator collect.Translator, follow func(context.Context)) {
	if a.Config.Network != nil {
		return nil, func(context.Context) {}
	}
	watcher := nat.NewWatcher(a.clock.Now)
	poll := func() { a.failureLog.note("following the machine's address translation", watcher.Poll()) }
	poll()
	return watcher, func(ctx context.Context) {
		defer watcher.Close()
		every(ctx, 250*time.Millisecond, poll)
	}
}
