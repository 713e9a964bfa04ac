from pathlib import Path

import pytest

import jobs
import schedule
from jobs import Job
from results import Result, judge
from schedule import Cost, Machine, Placed, place

SMALL = Machine(frozenset(range(2)), gib=24)
LARGE = Machine(frozenset(range(32)), gib=128)
PLAIN = Job("plain", Path(), ())
TIMED = Job("timed", Path(), (), own_cores=True)


def judged(folder: Path, cases: str, exit_code: int = 0) -> Result:
    (folder / "TEST.xml").write_text(f"<testsuite>{cases}</testsuite>")
    return judge(folder, exit_code, has_report=True)


@pytest.mark.parametrize("problem", ["failure", "error", "skipped"])
def test_a_test_that_did_not_pass_fails_with_its_details(tmp_path: Path, problem: str) -> None:
    cases = f'<testcase/><testcase classname="A" name="b"><{problem}>why</{problem}></testcase>'
    assert judged(tmp_path, cases) == Result(1, [f"A.b: {problem}\nwhy"])


def test_a_job_fails_if_it_ran_nothing_or_died_after_its_tests(tmp_path: Path) -> None:
    assert judge(tmp_path, 0, has_report=True).failures == ["It ran no test."]
    assert judged(tmp_path, "").failures == ["It ran no test."]
    assert judged(tmp_path, "<testcase/>", exit_code=137).failures == ["It ended with exit code 137."]


def test_a_skipped_test_is_counted_where_skipping_is_allowed(tmp_path: Path) -> None:
    judged(tmp_path, "<testcase><skipped/></testcase>")
    assert judge(tmp_path, 0, has_report=True, may_skip=True) == Result(skipped=1)


def test_a_known_bug_that_fails_as_expected_was_not_skipped(tmp_path: Path) -> None:
    assert judged(tmp_path, '<testcase><skipped type="pytest.xfail"/></testcase>') == Result(passed=1)


def test_a_tool_may_be_skipped_but_not_fail(tmp_path: Path) -> None:
    case = '<testcase classname="ReplicationCostTest" name="a"><{}/></testcase>'
    assert judged(tmp_path, case.format("skipped")) == Result()
    assert judged(tmp_path, case.format("failure")).failures


def test_a_class_is_found_whatever_its_name(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(jobs, "ROOT", tmp_path)
    folder = tmp_path / "new/module/src/test/java/a"
    folder.mkdir(parents=True)
    for name, source in {
        "Misnamed": "class Misnamed {\n  @ParameterizedTest void a() {} }",
        "HeirTest": "class HeirTest extends Base {}",
        "Base": "abstract class Base {\n  @Test void a() {} }",
        "Fixture": "class Fixture {}",
    }.items():
        (folder / f"{name}.java").write_text(source)
    assert [test.name for test in jobs.java_classes()] == ["a.HeirTest", "a.Misnamed"]


def fill(machine: Machine, cost: Cost, *wanted: Job) -> list[Placed]:
    running: list[Placed] = []
    for job in wanted:
        if placed := place(job, cost, machine, running):
            running.append(placed)
    return running


def test_cores_and_memory_limit_what_runs_but_one_job_always_does() -> None:
    assert len(fill(SMALL, Cost(10, 80), *[PLAIN] * 99)) == 1
    assert len(fill(SMALL, Cost(10, 0), *[PLAIN] * 99)) == SMALL.gib // schedule.GIB_PER_JOB
    assert 1 < len(fill(LARGE, Cost(10, 40), *[PLAIN] * 99)) < 8


def test_a_timed_job_shares_no_core() -> None:
    first, second, plain = fill(LARGE, Cost(10, 1), TIMED, TIMED, TIMED, PLAIN)
    assert plain.job == PLAIN
    assert len(first.cores | second.cores | plain.cores) == 32
    assert len(first.cores) + len(second.cores) + len(plain.cores) == 32
    assert [placed.job for placed in fill(SMALL, Cost(10, 1), TIMED, PLAIN, TIMED)] == [TIMED]
    assert [placed.job for placed in fill(SMALL, Cost(10, 1), PLAIN, TIMED)] == [PLAIN]


def test_the_longest_starts_first_and_one_that_hangs_is_ended(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(jobs, "OUTPUT", tmp_path)
    monkeypatch.setattr(schedule, "LIMIT_SECONDS", 3)
    costs = {
        Job("short", tmp_path, ("sh", "-c", "exit 3")): Cost(1, 1),
        Job("long", tmp_path, ("sleep", "600")): Cost(9, 9),
    }
    ended = schedule.run(costs, Machine(Machine.this().cores, gib=1))
    assert [(each.job.name, each.exit_code) for each in ended] == [("long", -15), ("short", 3)]
