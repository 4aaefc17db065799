# F9: a delay of 100 ms becomes 1.5 s

State: fixed

**How it showed.** A reply from an outside server was held again at every read, and each item of a gRPC stream was held from when it was asked for.

**Cause.** Neither knew when its bytes had arrived.

**Fix.** The bytes that are in an outside socket are judged once, and those behind them count from their own arrival. A gRPC item is credited with the time that it waited behind held ones.

**Test.** `TestAFaultDoesJustWhatItsFileSays` in `test/fleet`

**Cost.** One `ioctl` for each arrival from outside while a fault is in force; an atomic add and an uncontended lock for each gRPC message. Reasoned.

**Checked.** Bytes that came behind held ones were read with them, so early, or with small reads up to twice as late. Each arrival now has its own time, and a read stops at its end; scene `spaced-bytes` fails without that. A socket keeps 16 such times (390 bytes), and with more arrivals than that in one delay, some run over by about an eighth.
