"""Judges a job by its exit code and its JUnit reports."""

from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

# Tools in the shape of tests, which run only when a system property asks for them.
# GoingBackTest runs only in a checkout that has the earlier releases in its history.
ON_REQUEST = ("ReleasedFormatsTest.writesThisReleasesFixture", "ReplicationCostTest.", "GoingBackTest.")


@dataclass
class Result:
    passed: int = 0
    failures: list[str] = field(default_factory=list)
    skipped: int = 0


def judge(output: Path, exit_code: int, has_report: bool, may_skip: bool = False) -> Result:
    """A job that ran no test has failed."""
    result = Result()
    cases = [
        case for report in output.glob("TEST*.xml") for case in ElementTree.parse(report).iter("testcase")
    ]
    for case in cases:
        name = f"{case.get('classname')}.{case.get('name')}"
        problems = [part for part in case if part.tag in ("failure", "error", "skipped")]
        if not problems or problems[0].get("type") == "pytest.xfail":
            result.passed += 1
        elif problems[0].tag == "skipped" and any(tool in name for tool in ON_REQUEST):
            continue
        elif problems[0].tag == "skipped" and may_skip:
            result.skipped += 1
        else:
            details = problems[0].text or problems[0].get("message") or ""
            result.failures.append(f"{name}: {problems[0].tag}\n{details.strip()}")
    if not result.failures:
        if exit_code:
            result.failures.append(f"It ended with exit code {exit_code}.")
        elif not has_report:
            result.passed += 1
        elif not cases:
            result.failures.append("It ran no test.")
    return result
