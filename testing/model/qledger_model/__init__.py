"""Reference model of spec/execution.md (rules E1 to E18) and spec/executor-protocol.md (X1 to X8)."""
