# SF1: A copy of MySQL forgot a connection's isolation level

State: fixed

**Found by** a trial of the stores' ordinary settings and drivers.

**How it showed.** The DSN asked for READ COMMITTED, and the pool was older than the window. The copy ran REPEATABLE READ: a false `absent`.

**Cause.** The shim dropped every statement that begins `set transaction`, and so `SET transaction_isolation` too.

**Fix.** `SET TRANSACTION` and `SET PASSWORD` are matched as whole words.

**Test.** `TestAVariableThatBeginsLikeSetTransactionIsKept`.

**Cost.** None. A service must be built again.
