# Where the time goes, at full size

## The question

With workers, one machine shows the main job at 240 processes at most, and there the workers share their cores, their disk and a loopback link with the recorders.
It cannot show what 48,000 tasks do to one dealer, what the recorders' tunnels carry when 256 cores draw on them, or what three sites' round trips add to each wait.
So: with 2,400 processes in three sites, recorded for 20 minutes under the profile's faults, how long does each step take, and what do the machines wait for?

A rehearsal with 300 processes, at the same density, first checks that workers run across machines at all.
