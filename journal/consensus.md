# The consensus protocol

## Problem

Each vote must commit to a state root, a halt may last hours and must end within 2 s of a swap, and a validator may
return with an old or empty disk. Everything here was decided by argument and then checked by simulation
(`simulation.md`); there are no timings of the rejected options.

## Base protocol

| Option | Why not |
|---|---|
| Order first, certify the root later | Faster, but a vote would not commit to the root |
| HotStuff-style leader aggregation with BLS | Two more one-way delays per block, to shrink a 22 KB certificate that is no bottleneck at 320 validators |
| **Tendermint over (block, result)** | Chosen: three one-way delays, and everyone sees every vote, which a halt report needs |

## Decisions that differ from the first draft

[round-certificates.md](round-certificates.md) later replaced announced rounds.

- **Voters do not pin a disputed block.** Two groups of 7% can pin different blocks, and then neither meets Q2. Only
  proposers prefer it.
- **Lock and valid block stay separate.** Locking on every prevote certificate seen is simpler and safe, but a Byzantine
  third can then reveal one hidden certificate per round and fail every round. Adoption happens only at restart.
- **A restart always moves to a later round.** The draft stored and resent each signed message. That fails for a backup
  taken during a halt, if the peers that saw the later votes have restarted too. Skipping to `R + 2` covers that case,
  needs no stored messages, and saves a sync when a slot is already open (a proposer's prevote, any nil precommit). It
  costs up to two failed rounds when the chain needs the restarted validator.
- **An announced round counts as nil.** Without it, a needed validator at `R + 2` and the rest at `R` wait for each other.
- **The restart gate is more than a supermajority.** A 62% validator plus one stale 7% validator is a supermajority, and
  both can be behind. The responders must also be a set that no quorum avoids.
- **A disconnected proposer is skipped at once.** The nil round then runs inside the second before the block is due.
  The alternative, letting proposers name the live validators in the block, lets a Byzantine proposer capture the schedule.
- **Timeouts grow only when waiting could help.** "No growth after a dispute" alone can stall a slow network for ever. A
  round counts as disputed only if the connected validators that have not voted could not complete a quorum.
- **Evidence is recorded once per validator and kind,** not once per offence. A set of all offences would grow without bound.
