# Endpoints under a memory cap

A model-written check of 0c60be8e: every endpoint of [docs/reference/api.md](../../docs/reference/api.md) with costly valid requests, against a node in a memory cgroup.
The node stayed up. Its peak RSS was 1,825 MiB, and its cgroup's peak 2,028 of 5,325 MiB.
It served another member beside each single endpoint's load, but [not beside every mix](#findings).

[Bug 1006](../bugs/1006-waiting-lookups-exclude-other-members.md) has since been fixed, and the documented size of an export corrected.

All figures are measured, one run each. The four nodes and the clients shared 4 cores, so the latencies say little.

## Method

- **Cap.** 5,325 MiB, the 5.2 GiB that [docs/reference/api.md](../../docs/reference/api.md#memory) then gave for the API alone, without swap. The cgroup (v1) also held the node's executors and its new page cache. It never reached the limit.
- **Network.** Four validators, 1 s blocks, default limits, TLS. 1,000,000 accounts, a member with 600,000 of them and 245,760 holds, an account with about 590,000 entries, and a block of 245,760 transfers.
- **Load.** Each request ran for 0.8 to 5 s. Half of the clients left a successful response unread, and the others read and repeated. Over HTTP/1.1, socket buffers absorb a small unread response.
- **Tokens.** "Open" is a node without a `tokens_file`, where all clients are one member. "Tokens" spreads the load over four members.
- **Probe.** A further member repeated a linearizable account read with proof, a payment lookup, and a new transfer that had to settle with its proof, each on a new connection.
- **Memory.** The node process's RSS, sampled every 10 ms, and the cgroup's own peak. About 160 MiB of the RSS is not anonymous. The node was not restarted between rows, so a row can include memory of the previous one.

## Single endpoints

Peak RSS in MiB. All 7,804 probes of these 136 runs succeeded, and every load got responses of status 200. The last column is for the runs with tokens.

| Endpoint | Concurrent requests; content (response) | Open, HTTP/1.1 | Open, HTTP/2 | Tokens, HTTP/1.1 | Tokens, HTTP/2 | Cgroup peak | Slowest probe, s |
|---|---|--:|--:|--:|--:|--:|--:|
| `POST /v1/transactions` | 512; a resend with `proof`, padded to 4 KiB | 258 | 353 | 212 | 339 | 515 | 0.9 |
| `POST /v1/transactions/batch` | 128; a resend of 16,384 with `proof` (2.0 MB) | 778 | 504 | 665 | 571 | 990 | 1.0 |
| `GET /v1/transactions/{id}` | 512; `proof` | 367 | 507 | 617 | 357 | 781 | 0.9 |
| `GET /v1/accounts/{id}` | 512; `proof` | 401 | 508 | 324 | 373 | 722 | 0.9 |
| `GET /v1/accounts/{id}/statement` | 256; 50,000 entries in JSON (15 MB) | 713 | 813 | 706 | 727 | 1,042 | 1.9 |
| `GET /v1/accounts/{id}/payments/{reference}` | 512; `proof` | 430 | 355 | 335 | 367 | 631 | 0.9 |
| `POST /v1/payments/lookup` | 640; 4,096 settled payments, padded to 512 KiB (1.9 MB) | 978 | 957 | 941 | 724 | 1,188 | 2.5 |
| `GET /v1/height` | 256 | 343 | 354 | 314 | 360 | 603 | 0.9 |
| `GET /v1/accounts/{id}/balance` | 256; the busiest account | 342 | 355 | 316 | 357 | 569 | 0.9 |
| `GET /v1/supply` | 256 | 343 | 356 | 317 | 361 | 573 | 0.9 |
| `GET /v1/members/{member}/balances` | 32; before the largest blocks | 1,271 | 1,439 | 1,196 | 1,397 | 1,611 | 0.9 |
| `GET /v1/members/{member}/holds` | 32; before the largest blocks | 1,345 | 1,545 | 1,244 | 1,434 | 1,738 | 0.9 |
| `GET /v1/members/{member}/statement` | 32; from the largest block | 1,335 | 1,570 | 1,306 | 1,581 | 1,803 | 0.9 |
| `GET /v1/members/{member}/stream` | 32; from the largest block | 1,391 | 1,564 | 1,428 | 1,586 | 1,782 | 0.9 |
| `GET /v1/state/accounts` | 256; a full page (6.4 MB) | 693 | 757 | 661 | 777 | 950 | 0.9 |
| `GET /v1/state/holds` | 256; a full page (6.4 MB) | 677 | 675 | 657 | 682 | 883 | 0.9 |
| `GET /v1/stream` | 2,048; from the largest block | 409 | 513 | 391 | 479 | 677 | 0.9 |
| `POST /v1/stream` | 2,048; the same, 1,024 accounts | 543 | 517 | 520 | 534 | 760 | 1.0 |
| `GET /v1/blocks/{height}` | 256 | 527 | 514 | 477 | 524 | 753 | 0.9 |
| `GET /v1/blocks/{height}/receipts` | 256 (26 MB) | 691 | 850 | 628 | 839 | 1,077 | 1.8 |
| `GET /v1/blocks/{height}/transactions` | 256 (43 MB) | 805 | 768 | 675 | 837 | 1,037 | 3.6 |
| `POST /v1/swaps` | 256; a valid declaration | 464 | 333 | 341 | 436 | 691 | 1.2 |
| `GET /v1/genesis` | 256 | 353 | 334 | 312 | 332 | 524 | 0.9 |
| `GET /v1/membership` | 256 | 342 | 336 | 300 | 332 | 524 | 0.9 |
| `GET /v1/membership/readiness` | 256 | 343 | 336 | 300 | 332 | 525 | 0.9 |
| `GET /v1/membership/transitions` | 256 | 338 | 338 | 301 | 334 | 527 | 0.9 |
| `GET /v1/evidence` | 256 | 338 | 339 | 301 | 334 | 526 | 0.9 |
| `GET /v1/status` | 256 | 338 | 340 | 316 | 335 | 539 | 0.9 |
| `GET /v1/halt` | 256 | 338 | 339 | 315 | 336 | 539 | 1.0 |
| `GET /v1/openapi.json` | 256 | 339 | 367 | 314 | 356 | 553 | 1.0 |
| `GET /` | 256 | 339 | 380 | 312 | 357 | 557 | 0.9 |
| `GET /metrics` | 256 | 338 | 387 | 302 | 362 | 559 | 1.1 |
| `GET /health/live` | 256 | 335 | 385 | 299 | 362 | 557 | 0.9 |
| `GET /health/ready` | 256 | 337 | 381 | 298 | 362 | 556 | 0.9 |

The column "Tokens, HTTP/1.1" is a second pass: in the first, the client spent most of each run on TLS handshakes. Another test network shared the cores during part of it.

## Mixes

| Load | Peak RSS, MiB | Cgroup peak, MiB | Successful probes | Slowest probe, s |
|---|--:|--:|--:|--:|
| The 17 costliest requests, both protocols, no `tokens_file`, 20 s | 1,825 | 2,028 | 310 of 314 | 9.4 |
| The same, 8 tokens | 1,630 | 1,814 | 271 of 272 | 5.6 |
| The same over HTTP/2 alone, with twice the block lists and only `statement` exports | 1,616 | 1,880 | 73 of 74 | 7.7 |
| All 34 without the required token, HTTP/1.1, 5 s | 322 | 436 | 193 of 193 | 0.9 |
| The same, HTTP/2 | 280 | 382 | 97 of 97 | 0.9 |
| 800 padded lookups that wait for `min_height`, 1 token, 6 s | 390 | 558 | 119 of 119 | 0.9 |
| The same, 2 tokens (**bug 1006**) | 469 | 641 | 72 of 152 | 0.9 |
| The same on 50419b25, before the fix of bug 984 | 201 | 374 | 121 of 121 | 0.9 |

After each pass and each mix, every `qledger_api_limit_usage` but the connections was 0, although the clients disconnected during their requests. The two runs without the required token shared one such check.

## Findings

1. **Bug 1006.** Since the fix of bug 984, two members' waiting lookups can fill `max_request_bytes`. About half of a third member's submissions and lookups then get `overloaded`. One member alone did not cause it.
2. In the three mixes of costly requests, 4 of the probe's lookups got `overloaded` after 5 s in a workers' queue, 2 of them with tokens. Without tokens, 2 settled transfers came without proofs. Both are documented. No read or transfer was refused.

## Not covered

- A block of 524,288 transactions: two halts gave at most 245,760. By reading, a `statement` or `stream` export holds a whole block's entries, so it would then take about twice the documented 70 MB (extrapolated).
- Batches of 16,384 new transactions with single signatures, CSV, archive stores, 40M accounts, and 8,192 connections.
- Large answers of the evidence, halt and membership endpoints: the network had no evidence or dispute, and one transition at the start.
- Loads longer than 20 s, and therefore `io_timeout_ms`.
