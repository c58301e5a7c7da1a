"""Random conversations whose hello has version 2."""
