"""Differential testing of rule version 4."""
