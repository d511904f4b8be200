#!/usr/bin/python3
"""Prints the polynomials of src/optimizer/fast_newton_schulz.cc, and the range after each.

Each is the odd quintic that is closest to 1 in the maximum norm on the range of the one before.
"""

import numpy as np
from numpy.typing import NDArray

ITERATION_COUNT = 4
MIN_SINGULAR_VALUE = 0.003
# Rounding can take a singular value above its range, where the polynomial is steep.
UPPER_MARGIN = 1.02
# A wider interval would map some large singular values to almost zero, below their rounding errors.
MIN_INTERVAL_RATIO = 0.03


def fit_quintic(lower: float, upper: float) -> NDArray[np.float64]:
    """Returns the coefficients of s, s^3 and s^5, by the Remez algorithm."""
    points = np.array([lower, (3 * lower + upper) / 4, (lower + 3 * upper) / 4, upper])
    for _ in range(30):
        system = np.column_stack([points, points**3, points**5, [1, -1, 1, -1]])
        linear, cubic, quintic, _ = np.linalg.solve(system, np.ones(4))
        points[1:3] = np.sqrt(np.sort(np.roots([5 * quintic, 3 * cubic, linear]).real))
    return np.array([linear, cubic, quintic])


def main() -> None:
    lower, upper = MIN_SINGULAR_VALUE, 1.0
    for _ in range(ITERATION_COUNT):
        upper *= UPPER_MARGIN
        linear, cubic, quintic = fit_quintic(max(lower, MIN_INTERVAL_RATIO * upper), upper)
        inputs = np.linspace(lower, upper, 20001)
        outputs = linear * inputs + cubic * inputs**3 + quintic * inputs**5
        lower, upper = outputs.min(), outputs.max()
        print(f"{{{linear:.4f}, {cubic:.4f}, {quintic:.4f}}}  [{lower:.3f}, {upper:.3f}]")


if __name__ == "__main__":
    main()
