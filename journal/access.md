# Mesh admission and the executor sandbox

## Admission

Any key could sync the ledger. Refusing every unknown key is not enough, because a node that is behind knows neither the
keys nor the addresses of new validators.

| Option | Cost |
|---|---|
| Refuse unknown keys, and rely on seeds | A node whose known peers are all gone needs its operator |
| The dialer proves its membership with transitions | A stranger can cause up to 320 signature checks per handshake, and the mesh must understand the chain |
| **A session that receives nothing** | Unknown keys still need a limit (N15) |

The first guess was that all per-address limits could go. Those on request permits and request connections did. Those on
sessions and handshakes stay, because anyone can still create a key.

Closing a removed validator's session at once would discard the precommits of the block that removes it, and
`membership submit` on that node would never return. So queuing stops at once, and the session closes 2 s later.

Observers are in a reloaded file, not in `node.toml`, so that admitting or revoking one restarts no validator.

## Sandbox

| Option | Why not |
|---|---|
| Deny the node's known secrets, allow the rest | It misses operator keys, backups, and the other nodes of a devnet. `executor check` knows no secrets at all |
| Allow the program's directory | A wrapper script may be beside the key |
| Allow only the program's file | Every wrapper that starts another program breaks |
| User namespaces | Several distributions and the shipped systemd unit forbid them |

So an executor may read code: system directories, and the binaries and scripts that its program names. A file counts as code
by its first bytes or its extension, never by its mode, because a key with mode 0700 is valid. A name that the scan misses
fails with "Permission denied", and a data file stays unreadable even if a script names it.

Landlock rules are fixed at start, so the checkpoint's path is now an argument of the start. Landlock covers neither `chmod`
nor, in early versions, truncation, sockets and signals. The seccomp filter is an allowlist, so that new system calls and
the x32 numbers are refused too. Standard error became a pipe, because an inherited descriptor could truncate the log.

Measured: all 19 operations of the test's probe succeed without the sandbox, and none inside it.
