#!/usr/bin/env python3
"""Runs the load and the checks of check_rate.py on an empty cluster whose node faults you inject."""

import argparse
import secrets
import sys
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from bulk import PROGRESS_TIMEOUT_SECONDS
from checker import print_verdict
from directed import Clients
from product import AUDIT_DIRECTORY, Product
from rate_expected import Load
from rate_recording import check_load
from rate_replacements import start_replacement

REPLACEMENT_GAP_SECONDS = (5, 20)


def replace_repeatedly(clients: Clients, end_time: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    while (start_time := time.monotonic() + clients.random.uniform(*REPLACEMENT_GAP_SECONDS)) < end_time:
        time.sleep(start_time - time.monotonic())
        status = start_replacement(clients).wait(PROGRESS_TIMEOUT_SECONDS)
        counts["replacements that failed" if status else "replacements"] += 1
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the cluster file, beside its credentials/")
    parser.add_argument("--output", type=Path, required=True, help="for the clients' logs")
    parser.add_argument("--duration", type=int, default=120, help="seconds of load; default: 120")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: random")
    parser.add_argument("--home", type=Path, default=AUDIT_DIRECTORY.parent, help="the parent of bin/sealflow")
    options = parser.parse_args()
    print(f"Seed {options.seed}", flush=True)
    options.output.mkdir(parents=True, exist_ok=True)
    with ExitStack() as resources:
        product = Product(options.home)
        clients = Clients(product, options.cluster.resolve(), options.output.resolve(), options.seed, resources)
        jar = product.compile_components(clients.directory)
        product.run_command("deploy", AUDIT_DIRECTORY / "rate.yaml", "--cluster", clients.cluster_file, "--jar", jar)
        load = Load(duration_seconds=options.duration)
        messages = list(check_load(clients, load, partial(replace_repeatedly, clients)))
    print_verdict("check_rate", messages)
    sys.exit(1 if messages else 0)


if __name__ == "__main__":
    main()
