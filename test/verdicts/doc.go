// Package verdicts checks the verdicts of reruns on small real systems: direct, and through PostgreSQL, Redis and nginx.
// The true outcome of each delay is found by applying it live.
package verdicts
