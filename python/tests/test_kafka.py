import numpy as np
import pytest

from furrow.kafka import partition_of


def test_an_entity_goes_where_the_nodes_expect_it() -> None:
    # FurrowPartitionerTest has the same numbers.
    keys = ["7", "7.00", "007", "-0.0", "007.0", "žluť", "x" * 250]
    assert [partition_of(key, 1000) for key in keys] == [27, 27, 2, 465, 965, 74, 847]
    assert partition_of(7, 1000) == partition_of(np.int64(7), 1000) == partition_of(b"7", 1000)
    with pytest.raises(TypeError):
        partition_of(7.5, 1000)  # type: ignore[arg-type]
