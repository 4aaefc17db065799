# K18: recording holds up a service's start

State: open

**How it showed.** With no agent, a service starts 10 s late. It also waits for its first image, for 2 s at most.
**Cause.** Recording cannot begin later in a life, and a life that is not recorded keeps the whole fleet from being sealed. So a service waits for an agent that may be starting.
**Tried.** A cut-off host's agent now ends the wait after 3 s, or 8 s on a new host ([A2](A2-reboot-while-cut-off.md)). A shorter wait was rejected: pods start in any order at boot, and each that gave up would break every window until it was restarted. Next: let a service begin its ring without the agent's page.
**Test.** `TestKnownIssueAServiceWaitsForAnAgentThatNeverComes` in `test/fleet`
**Cost.** None.
**Checked.** Two more ways were considered and not built. To wait only soon after boot would lose services that a script starts together with their agent. To start at once and attach later needs the driver to change its page and ring in mid-life, and would hold a service that never gets an agent to one core.
