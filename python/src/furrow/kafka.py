"""For producers whose topic has `partitioner: furrow`. Install `furrow[kafka]`."""

import operator
import re
from typing import SupportsIndex

import xxhash

_WHOLE_NUMBER_WITH_POINT = re.compile(rb"(-?(?:0|[1-9][0-9]*))\.0+")


def partition_of(entity: str | bytes | SupportsIndex, partitions: int) -> int:
    """The partition for an entity's records, in a topic that has so many."""
    if partitions < 1:
        raise ValueError(f"a topic has at least one partition, not {partitions}")
    if not isinstance(entity, str | bytes):
        entity = str(operator.index(entity))
    text = entity.encode() if isinstance(entity, str) else entity
    if whole := _WHOLE_NUMBER_WITH_POINT.fullmatch(text):
        text = whole[1]
    return (xxhash.xxh3_64_intdigest(text) >> 32) * partitions >> 32
