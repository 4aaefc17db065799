# A5: recorders keep expired data alive for each other

State: fixed

**How it showed.** An expired chunk was still held many sweeps after the last writer had asked for it.
**Cause.** Repair used `Has`, which marks an item as in use. Each recorder copied the item forward, which made its peers ask again.
**Fix.** Repair uses `Holds`, which marks nothing. A pack is examined again after the last marking before it is dropped, since repair no longer protects a chunk that a late summary names.
**Test.** `TestRepairDoesNotDelayDeletion` in `recorder`
**Cost.** A pack's labels are read twice before it is dropped (reasoned).
**Checked.** Repair still renewed a chunk that one recorder had deleted and another had spared. [That is fixed](N-copied-chunk-passes-for-new.md).
