"""Deterministic generator of spec/vectors/*.json."""

import json

from . import execution_cases, failure_cases, structure_cases


def generate_vector_files() -> dict[str, str]:
    """Return each file's text by file name."""
    return {
        f"{vector.name}.json": json.dumps(vector.document, indent=1) + "\n"
        for module in (execution_cases, structure_cases, failure_cases)
        for vector in module.generate_vectors()
    }
