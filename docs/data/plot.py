#!/usr/bin/env python3
"""Draws the plots of docs/performance.md from runs.csv. It needs only the standard library."""

import csv
from pathlib import Path

HERE = Path(__file__).parent
RUNS = list(csv.DictReader((HERE / "runs.csv").read_text().splitlines()))
COLOURS = ["#0072b2", "#009e73", "#e69f00", "#d55e00", "#777777"]
LEFT, RIGHT, TOP, BOTTOM = 60, 600, 45, 285
EPOCH_S = 12

Points = list[tuple[float, float]]


def find(run: str, machines: str, commit: str) -> dict[str, str]:
    key = (run, machines, commit)
    return next(row for row in RUNS if (row["run"], row["machines"], row["commit"]) == key)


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


def lags(*key: str) -> Points:
    return list(enumerate(map(float, find(*key)["lag_by_epoch"].split()), start=1))


def against_load(column: str) -> Points:
    sweep = [
        ("quarry", "622f395"),
        ("rate30", "69d9aee"),
        ("tenfold", "622f395"),
        ("rate125", "69d9aee"),
    ]
    rows = [find(run, "separate", commit) for run, commit in sweep]
    return [(int(r["sent"]) / int(r["epochs"]) / EPOCH_S / 1000, float(r[column])) for r in rows]


def against_size() -> Points:
    rows = [find("quarry", "separate", "622f395"), find("quarry-100", "separate", "2df5983")]
    return [(int(r["validators"]), 1000 * float(r["cores"]) / int(r["validators"])) for r in rows]


draw(
    "lag-by-epoch",
    "Lag in ms: quarry, 25 validators on one machine, world round trips",
    "epoch",
    range(0, 26, 5),
    range(0, 3001, 500),
    {
        "all up": lags("rtt", "xeon", "c698298"),
        "8 crashed": lags("rtt-8crashed", "xeon", "c698298"),
        "8 slow": lags("rtt-8slow", "xeon", "c698298"),
        "8 lying": lags("rtt-8lying", "xeon", "c698298"),
        "baseline, 8 crashed": lags("rtt-8crashed", "epyc", "2faa0db"),
    },
)
draw(
    "waits-by-load",
    "Waits in ms: 25 separate machines, world round trips",
    "thousands of submissions a second",
    range(0, 151, 25),
    range(0, 1501, 250),
    {
        "receipt, median": against_load("receipt_p50"),
        "receipt, p99": against_load("receipt_p99"),
        "lag, median": against_load("lag_p50"),
        "lag, worst": against_load("lag_max"),
    },
)
draw(
    "cost-by-validators",
    "Processor time in ms a second: quarry, separate machines",
    "validators",
    range(0, 101, 25),
    range(0, 401, 100),
    {"the average validator": against_size()},
)
