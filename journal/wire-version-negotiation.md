# Negotiating the mesh's wire version

Every change of a message needed a simultaneous restart of all operators (bug 860), because the handshake required one version. The options were compared by reasoning.

| Option | Outcome |
|---|---|
| Use the highest common version | New messages would appear pair by pair during the rollout, so relays would have to translate, and a rollback would be unsafe |
| Require exactly the version of the chain's rule version | A node that is behind the upgrade could not fetch the upgrade's block |
| Use the lowest common version, and let the rule version raise the lowest (chosen, N28) | Nothing changes until `qledger upgrade`, which already checks that the validators support it. All sessions reconnect once then |

Sync requests use mesh connections, so they need no negotiation of their own. A node and its signer belong to one operator and relay nothing, so they use their highest common version.
This release has one wire version. The tests add a second in the network crate only, so no test runs two encodings of a message.
