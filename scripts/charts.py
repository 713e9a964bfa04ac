"""Draws the charts of journal/baseline.md from journal/figures/charts.toml."""

import tomllib
from dataclasses import dataclass
from html import escape
from pathlib import Path
from statistics import median

FOLDER = Path(__file__).resolve().parent.parent / "journal" / "figures"
WIDTH, LEFT, RIGHT, TOP, ROW = 720, 270, 640, 56, 28
FURROW, OTHER, TARGET = "#5fa777", "#b9c0c7", "#b3261e"


@dataclass(frozen=True)
class Bar:
    label: str
    runs: list[float]
    current: bool = False


@dataclass(frozen=True)
class Chart:
    title: str
    target: float
    bars: list[Bar]

    def x(self, value: float) -> int:
        longest = max(self.target, *(max(bar.runs) for bar in self.bars))
        return round(LEFT + (RIGHT - LEFT) * value / longest)


def text(x: int, y: int, words: str, style: str = "") -> str:
    return f'<text x="{x}" y="{y}" {style}>{escape(words)}</text>'


def draw_bar(chart: Chart, bar: Bar, y: int) -> list[str]:
    """The bar is the median, and each dot a run."""
    middle = median(bar.runs)
    colour = FURROW if bar.current else OTHER
    return [
        text(LEFT - 8, y + 14, bar.label, 'text-anchor="end"'),
        f'<rect x="{LEFT}" y="{y}" width="{chart.x(middle) - LEFT}" height="20" fill="{colour}"/>',
        *(f'<circle cx="{chart.x(run)}" cy="{y + 10}" r="2.5"/>' for run in bar.runs),
        text(WIDTH - 12, y + 14, f"{middle:,.0f}", 'text-anchor="end"'),
    ]


def draw(chart: Chart) -> str:
    bottom, target = TOP + ROW * len(chart.bars), chart.x(chart.target)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{bottom + 8}" '
        'font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        text(12, 22, chart.title, 'font-weight="bold"'),
    ]
    for row, bar in enumerate(chart.bars):
        parts += draw_bar(chart, bar, TOP + ROW * row)
    parts += [
        f'<path d="M{target} {TOP - 8}V{bottom}" stroke="{TARGET}" stroke-dasharray="4 3"/>',
        text(target, TOP - 12, f"target {chart.target:,.0f}", f'text-anchor="middle" fill="{TARGET}"'),
        "</svg>\n",
    ]
    return "\n".join(parts)


def main() -> None:
    for name, data in tomllib.loads((FOLDER / "charts.toml").read_text()).items():
        chart = Chart(data["title"], data["target"], [Bar(**bar) for bar in data["bars"]])
        (FOLDER / f"{name}.svg").write_text(draw(chart))


if __name__ == "__main__":
    main()
