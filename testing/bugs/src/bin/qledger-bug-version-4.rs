include!(concat!(env!("OUT_DIR"), "/", env!("CARGO_BIN_NAME"), "/root.rs"));
