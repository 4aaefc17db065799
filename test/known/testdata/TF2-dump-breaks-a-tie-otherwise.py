#!/usr/bin/env python3
"""With --scratch, a verdict is true or inconclusive (P101, P113). A variant of SD11 that 332f8e13 misses.

A worker takes the first open job. Two jobs tie, and the real server gives the newer first, since it lies in a freed place. A copy from a dump gives the older first.
No guess is listed, and the verdict is "absent", confirmed.

Cause, in internal/rerun/scratch/postgres/unshown.go: picksRows takes any ORDER BY on a column of dates or times to have no ties, and canCountRivals does not apply
to the usual `LIMIT 1 FOR UPDATE SKIP LOCKED`. With BATCH=1 the worker reads ten jobs and acts on the first: countRivals looks for ties only at the limit, not within it.

CONTROL=1 gives a base backup instead."""
from lib import *
from sd_freight import *
from desk import Desk

STEPS = (0, "/poll"), (0.3, "/add"), (1.3, "/done")
SCHEMA = """create table jobs (id text primary key, open bool default true, rank int default 1, due date default '2027-01-01');
insert into jobs select 'old-' || n from generate_series(1, 50) n"""
PICK = "order by rank limit 10" if os.environ.get("BATCH") else "order by due limit 1 for update skip locked"
ROUTES = ("/poll", f"select 'next is ' || id from jobs where open and $1 <> '' {PICK}", "/add", "insert into jobs values ($1) returning 'added'",
          "/done", "delete from jobs where id = $1 returning 'done'")


def main():
    with Postgres(SCHEMA) as db:
        db.sql("delete from jobs where id <> 'old-50'")
        db.sql("vacuum jobs")
        stores = db.back_up(alone=True) if CONTROL else dump_of(db)
        with Desk("postgres", db.url, *ROUTES) as desk:
            desk.play("SHP-100", *STEPS)
            window, answers = desk.record("SHP-201", *STEPS)
            live = desk.live({"kind": "delay", "method": "/poll", "by": "700ms"}, "SHP-302", *STEPS)[0]
        db.archive()
    require("next is old-50" in answers[0] and "next is SHP-302" in live, f"the live answers were {answers} and {live!r}")
    outcome = verdict(window, "gives next is SHP", "SHP-201", "--scratch", stores, "--delay", f"{delivery(window, 'depot', '/poll', 'SHP-201')}=700ms")
    return expect_verdict(outcome, "caused", live)


run(main)
