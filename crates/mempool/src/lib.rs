//! Without I/O.
