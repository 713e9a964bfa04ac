import multiprocessing

import pandas as pd
import pytest
from conftest import Node

import furrow

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")

GRADE = "forked@v1:grade"
WORKERS = 8


@pytest.fixture(scope="module", autouse=True)
def grades(client: furrow.Client) -> None:
    """Each borrower's grade is its own number."""
    view = {"name": "forked", "version": 1, "team": "risk", "entity": "borrower", "time": "at"}
    stream = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    client.apply({"views": [view | stream | {"features": {"grade": "long"}}]})
    rows = [{"borrower": n, "at": "2021-01-01T00:00:00Z", "grade": n} for n in range(WORKERS)]
    client.ingest("forked@v1", pd.DataFrame(rows))


def test_children_get_their_own_answers_and_leave_the_parents_connections(node: Node) -> None:
    fork = multiprocessing.get_context("fork")
    answers = fork.SimpleQueue()
    together = fork.Barrier(WORKERS)
    with furrow.Client(node.url, node.token) as client:

        def work(borrower: int) -> None:
            together.wait()
            answers.put((borrower, {client.read(borrower, [GRADE])[GRADE].value for _ in range(20)}))
            client.close()

        for _ in range(3):
            assert client.read(1, [GRADE])[GRADE].value == 1
            children = [fork.Process(target=work, args=(n,), daemon=True) for n in range(WORKERS)]
            for child in children:
                child.start()
            for child in children:
                child.join(120)
            assert [child.exitcode for child in children] == [0] * WORKERS
            assert dict(answers.get() for _ in children) == {n: {n} for n in range(WORKERS)}


def test_a_child_does_not_wait_for_a_lock_that_was_held_at_the_fork(node: Node) -> None:
    with furrow.Client(node.url, node.token) as client:
        child = multiprocessing.get_context("fork").Process(
            target=client.read, args=(1, [GRADE]), daemon=True
        )
        with client._cluster._own().budget._lock:
            child.start()
        child.join(120)
        assert child.exitcode == 0
