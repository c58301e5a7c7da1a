"""`python -m qledger_model.vectors OUTPUT_DIRECTORY`: write the conformance vectors."""

import argparse
from pathlib import Path

from . import generate_vector_files

parser = argparse.ArgumentParser(prog="python -m qledger_model.vectors", description="Write the conformance vectors.")
parser.add_argument("output_directory", type=Path, help="normally spec/vectors")
output_directory: Path = parser.parse_args().output_directory
files = generate_vector_files()
for file_name, text in files.items():
    (output_directory / file_name).parent.mkdir(parents=True, exist_ok=True)
    (output_directory / file_name).write_text(text)
print(f"wrote {len(files)} files, {sum(map(len, files.values()))} bytes, to {output_directory}")
