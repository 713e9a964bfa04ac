"""Builds Furrow once and runs its tests side by side. Logs go to target/tests."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import schedule
from jobs import CLASS_PATH_FILE, OUTPUT, ROOT, JavaClass, Job, java_classes, java_jobs, other_jobs
from results import judge
from schedule import Cost, Machine

COSTS = Path(__file__).with_name("costs.tsv")
UNKNOWN_COST = Cost(seconds=60, cpu_seconds=150)
ONLY_WITH_ALL = ("console", "lint")
FAILURE_LINES = 40
LOG_LINES = 40
LOG_LINES_WITHOUT_REPORT = 400


def is_named(test: JavaClass, name: str) -> bool:
    return name == test.simple_name or f"/{name.strip('/')}/" in f"/{test.module}/"


def prepare(script: str, *arguments: str) -> None:
    done = subprocess.run(
        [ROOT / script, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    if done.returncode:
        print(done.stdout, done.stderr, f"{script} failed, so no test ran.", tally(0, 1, 0), sep="\n")
        sys.exit(1)


def build(classes: list[JavaClass], others: list[Job]) -> Path:
    """Returns the folder that describes the programs which the tests start."""
    print("Building...", flush=True)
    if modules := ",".join(sorted({test.module for test in classes})):
        prepare(
            *("furrow", "mvn", "--quiet", "--threads=1C", "--also-make", f"--projects={modules}"),
            *("test-compile", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH_FILE}"),
        )
    if any("S3Server" in test.source for test in classes):
        prepare("scripts/environment", "seaweedfs", f"{ROOT}/verify/testing/seaweedfs.yml")
    if not others:
        return ROOT / "target/lib"
    prepare("furrow", "--version")  # Or they would start a build under the running tests.
    if classes:
        prepare("scripts/suite/archive-classes")
    return (ROOT / "target/builds/current").resolve()


def read_costs() -> dict[str, Cost]:
    """By class alone, so that one which moves to another module keeps its cost."""
    rows = (line.split("\t") for line in COSTS.read_text().splitlines()[1:])
    return {Path(name).name: Cost(float(seconds), float(cpu)) for name, seconds, cpu in rows}


def write_costs(costs: dict[str, Cost]) -> None:
    rows = (f"{name}\t{s:.1f}\t{cpu:.1f}\n" for name, (s, cpu) in sorted(costs.items()))
    (OUTPUT / COSTS.name).write_text("job\tseconds\tcpu_seconds\n" + "".join(rows))


def explain(job: Job, failures: list[str]) -> None:
    print(f"\n== {job.name}")
    for failure in failures:
        print(*failure.splitlines()[:FAILURE_LINES], sep="\n", end="\n\n")
    log = job.output / "log"
    print(f"The end of {log}:")
    lines = log.read_text(errors="replace").splitlines()
    print(*lines[-(LOG_LINES if job.has_report else LOG_LINES_WITHOUT_REPORT) :], sep="\n")


def tally(passed: int, failed: int, skipped: int) -> str:
    return f"{passed} passed, {failed} failed" + (f", {skipped} skipped" if skipped else "")


def run(jobs: list[Job], may_skip: bool) -> int:
    known = read_costs()
    expected = {job: known.get(job.output.name, UNKNOWN_COST) for job in jobs}
    started = time.monotonic()
    passed = skipped = 0
    failed: dict[Job, list[str]] = {}
    measured: dict[str, Cost] = {}
    for job, exit_code, cost in schedule.run(expected, Machine.this()):
        result = judge(job.output, exit_code, job.has_report, may_skip)
        passed += result.passed
        skipped += result.skipped
        if result.failures:
            failed[job] = result.failures
        measured[job.name] = cost
        print(
            f"{time.monotonic() - started:4.0f} s {len(measured):3}/{len(jobs)}",
            f"{'FAILED' if result.failures else 'ok':6} {job.name}",
            f"({tally(result.passed, len(result.failures), result.skipped)};",
            f"{cost.seconds:.0f} s, {cost.cpu_seconds:.0f} CPU-s)",
            flush=True,
        )
    write_costs(measured)
    for job, failures in failed.items():
        explain(job, failures)
    print("\n" + tally(passed, sum(map(len, failed.values())), skipped))
    return 1 if failed else 0


def main() -> int:
    parser = argparse.ArgumentParser("furrow test", description=__doc__)
    parser.add_argument(
        "names",
        nargs="*",
        metavar="NAME",
        help="a class (GateTest), a module (store), a folder of modules (engine), "
        "or one of python, models, console and lint",
    )
    parser.add_argument(
        "--all", action="store_true", help="add console and lint, and fail if a test is skipped"
    )
    arguments = parser.parse_args()
    classes, others = list(java_classes()), other_jobs()
    if names := arguments.names:
        classes = [test for test in classes if any(is_named(test, name) for name in names)]
        others = [job for job in others if job.name in names]
        for name in set(names) - {job.name for job in others}:
            if not any(is_named(test, name) for test in classes):
                parser.error(f"no test class, module or suite is named {name}")
    elif not arguments.all:
        others = [job for job in others if job.name not in ONLY_WITH_ALL]
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"  # No test may find real credentials there.
    lib = build(classes, others)
    jobs = others + [job for test in classes for job in java_jobs(test, lib)]
    for job in jobs:
        shutil.rmtree(job.output, ignore_errors=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    return run(jobs, may_skip=not arguments.all)


if __name__ == "__main__":
    sys.exit(main())
