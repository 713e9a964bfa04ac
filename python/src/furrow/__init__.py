"""The Python client of Furrow. Start from `Client`."""

from furrow.client import Client
from furrow.errors import FurrowError
from furrow.results import (
    Erasure,
    Gap,
    GateRun,
    LoadReport,
    Move,
    Readings,
    Score,
    ScoreSet,
    TrainingSet,
    Value,
)

__all__ = [
    "Client",
    "Erasure",
    "FurrowError",
    "Gap",
    "GateRun",
    "LoadReport",
    "Move",
    "Readings",
    "Score",
    "ScoreSet",
    "TrainingSet",
    "Value",
]
