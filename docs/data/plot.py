#!/usr/bin/env python3
"""Draws the plot of docs/performance.md from runs.csv. It needs only the standard library."""

import csv
from pathlib import Path

HERE = Path(__file__).parent
RUNS = list(csv.DictReader((HERE / "runs.csv").read_text().splitlines()))
COLOURS = ["#0072b2", "#009e73", "#e69f00", "#d55e00", "#777777"]
LEFT, RIGHT, TOP, BOTTOM = 60, 600, 45, 285

Points = list[tuple[float, float]]


def text(x: float, y: float, words: object, anchor: str = "start", colour: str = "#222") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def draw(
    name: str, title: str, across: str, xs: range, ys: range, lines: dict[str, Points]
) -> None:
    """Writes one plot. `xs` and `ys` are the ticks, from zero."""

    def place(x: float, y: float) -> tuple[int, int]:
        return round(LEFT + (RIGHT - LEFT) * x / xs[-1]), round(
            BOTTOM - (BOTTOM - TOP) * y / ys[-1]
        )

    svg = [
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 335" font-family="sans-serif" '
        'font-size="13"><rect width="800" height="335" fill="white"/>',
        f'<g font-weight="bold">{text(LEFT, 24, title)}</g>',
        text((LEFT + RIGHT) / 2, BOTTOM + 40, across, "middle"),
        *(text(place(x, 0)[0], BOTTOM + 20, x, "middle") for x in xs),
    ]
    for y in ys:
        level = place(0, y)[1]
        svg += [f'<path d="M{LEFT} {level}H{RIGHT}" stroke="#ddd"/>']
        svg += [text(LEFT - 8, level + 4, f"{y:,}", "end")]
    for index, (label, points) in enumerate(lines.items()):
        colour, spots = COLOURS[index], [place(*point) for point in points]
        path = " ".join(f"{x},{y}" for x, y in spots)
        svg += [f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>']
        svg += [f'<circle cx="{x}" cy="{y}" r="3" fill="{colour}"/>' for x, y in spots]
        svg += [text(RIGHT + 20, TOP + 10 + 22 * index, f"● {label}", colour=colour)]
    page = "\n".join([*svg, "</svg>\n"])
    (HERE.parent / "images" / f"{name}.svg").write_text(page, encoding="utf-8")


def lags(run: str) -> Points:
    row = next(row for row in RUNS if row["run"] == run)
    return list(enumerate(map(float, row["lag_by_epoch"].split()), start=1))


draw(
    "lag-by-epoch",
    "Lag in ms: quarry, 25 validators on one machine, world round trips",
    "epoch",
    range(0, 26, 5),
    range(0, 2001, 500),
    {
        "all up": lags("quarry"),
        "8 crashed": lags("crashed"),
        "8 slow": lags("slow"),
        "8 lying": lags("liars"),
    },
)
