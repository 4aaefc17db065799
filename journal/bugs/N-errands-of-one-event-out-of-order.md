# A rerun with a scratch copy could panic

State: fixed

A scoped rerun in the production benchmark panicked in `scratch.(*client).Write`, which had come before that connection's `Leave`.

Errands were ordered by time, process and event. A process that leaves its log just before a write makes two errands that are equal in all three, and the heap took those in any order.
A scoped rerun takes every process off its log at one instant, which makes that likely. Errands now also keep the order in which they were added (`TestErrandsOfOneEventAreDoneInTheirOrder`).

The recording was not kept, so the cause is inferred from the stack.
