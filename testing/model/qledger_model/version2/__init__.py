"""Rule versions 2 and 3, which share one state (spec/execution-2.md, spec/execution-3.md)."""
