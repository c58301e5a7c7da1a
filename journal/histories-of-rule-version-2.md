# Checking histories under rule version 2

The history checker had to follow unique payments, members and holds, and check clients that the recorder does not control.

## Decisions

- **Parallel replay stays.** Each range starts from a state derived from receipts, which now needs attributes, hold slots and the
  payment window. That repeats a part of V15 outside the model, but the derived state must hash to the certified root, so a mistake
  there can only fail a run. One sequential replay needs no derivation, but could use only one core.
- **The salt costs one account tree per height.** Under version 1 the model hashed it at every 32nd. Long runs therefore use 100,000 accounts.
- **Exit statuses are compared with the final chain,** not with the chain when the command ended. So a command that says "not paid"
  fails the check even if a copy settles later.
- **A gateway loses its state by dropping its whole runtime.** A process of its own would add an interface and lose nothing more. It keeps
  no cursor either, so each start repeats every earlier order. The default payment window of 1,024 s is longer than the run, and would
  let consensus prevent every second payment. The scenario uses 16 s, so that the index has to.
- **Clock steps use a preloaded library of 40 lines.** It counts the reads that it changes, which proves that the fault happened, and keeps
  itself out of the sandboxed executors. libfaketime was not tried. Time namespaces cannot move the wall clock.

## Wrong guesses

- A quorum's forward step was first capped at 10 s, on the guess that finality would wait for the clocks to catch up. It does not: after
  a step of one hour on every node was undone, all were live again in 0.3 s (measured). The cap is gone.
- The first two runs reported 116 violations. All were the checker's: it compared payment lookups with accounts.

## Measured

One run each, with five validators on a 32-core machine that other work overloaded. None had a violation.

| Scenario | Checked |
|---|---|
| `random-faults`, 210 s at 15,000/s | 3,141,413 transactions, 15,557 linearizable reads, 936 commands and 17 faults. The check took 144 s |
| `two-gateways` | 1,000,000 orders paid once, 7,532,000 outcomes, 30 losses of state and 17 faults |
| `clearing-day` | 60 members and 2,160 statement entries, beside 115,471 other transactions |
