# What a lookup may claim

## Problem

An id is an expiry height and a hash, without a checksum. A settled id with one wrong digit read `pending` or `expired`. Both
were true of the id, but a member takes `expired` as permission to pay again.

## Options

Only the last was built.

- **A checksum.** It changes every stored and printed id.
- **Search for near ids.** It covers one wrong digit and not two.
- **`not_found`.** It also reads as "not paid", and released clients cannot parse a new status.
- **Always `unknown`.** A program that submits to a node and polls it for `expired` would never finish.
- **`unknown` with a reason, unless this node received the body.** The node drops an id when its receipt appears, so it keeps
  only the few that never execute.

## A wrong guess

The set of admitted ids seemed to answer "did I receive this?" already. It held only the last 8 bytes of each id, so 48 of the
64 digits could be wrong and still match. The fingerprint now hashes the whole id.
