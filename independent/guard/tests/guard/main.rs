//! One test binary, because each costs a link.

mod blocks;
mod defects;
mod encodings;
mod fixture;
mod frames;
mod quorum;
mod record_file;
mod signing;
mod vectors;
