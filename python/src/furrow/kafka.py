"""For producers whose topic has `partitioner: furrow`."""

from typing import SupportsIndex

from furrow._routing import range_of


def partition_of(entity: str | bytes | SupportsIndex, partitions: int) -> int:
    """The partition for an entity's records, in a topic that has so many."""
    if partitions < 1:
        raise ValueError(f"a topic has at least one partition, not {partitions}")
    return range_of(entity, partitions)
