# QT2: after one freed arena, each read made its whole buffer resident

State: fixed

**Found by** an independent test of the driver's fixes. No release had it.
**How it showed.** With 200 connections and buffers of 1 MiB, reads of 5 bytes took 217 MB, against 27 MB in stock Go.
**Cause.** An attempt at [O44](O44-freed-arena-kills-the-service.md) checked each buffer with `MADV_POPULATE_WRITE` once an arena had been freed.
**Fix.** That attempt was undone. It harmed correct programs, to help only those that use freed memory.
**Test.** None, since the code is gone, and a checkpoint would change what `mincore` says.
