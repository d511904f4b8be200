"use strict";
// Draws curves as SVG. Uses the helpers of status.js.

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Returns multiples of 1, 2 or 5 times a power of ten that enclose [low, high].
function computeTicks(low, high, minInterval) {
  const roughInterval = Math.max((high - low) / 5, minInterval);
  const power = 10 ** Math.floor(Math.log10(roughInterval));
  const interval = power * [1, 2, 5, 10].find(factor => factor * power >= roughInterval);
  const first = Math.floor(low / interval);
  const count = Math.max(Math.ceil(high / interval) - first, 1) + 1;
  return Array.from({length: count}, (_, index) => (first + index) * interval);
}

function renderChart(id, curve, dots, forks, startsAtZero) {
  if (curve.length === 0) {
    return setChildren(id, [createSvgElement("text", {x: 0, y: 20}, "No data yet")]);
  }
  const {width, height} = document.getElementById(id).getBoundingClientRect();
  const values = [...curve, ...dots].map(point => point[1]);
  const xTicks = computeTicks(0, curve.at(-1)[0], 1);
  const yTicks = computeTicks(startsAtZero ? 0 : Math.min(...values), Math.max(...values), 0.01);
  const createScale = (ticks, start, end) => value =>
    start + (end - start) * (value - ticks[0]) / (ticks.at(-1) - ticks[0]);
  const getX = createScale(xTicks, 44, width - 16);
  const getY = createScale(yTicks, height - 20, 8);
  setChildren(id, [
    ...yTicks.flatMap(tick => [
      createSvgElement("line", {x1: getX(0), x2: width - 16, y1: getY(tick), y2: getY(tick)}),
      createSvgElement("text", {x: 38, y: getY(tick) + 4, "text-anchor": "end"}, formatNumber(tick)),
    ]),
    ...xTicks.map(tick => createSvgElement("text",
      {x: getX(tick), y: height - 3, "text-anchor": "middle"}, formatNumber(tick))),
    ...forks.filter(fork => fork.step <= xTicks.at(-1)).map(fork => createSvgElement("line",
      {class: "fork", x1: getX(fork.step), x2: getX(fork.step), y1: 8, y2: height - 20},
      createSvgElement("title", {}, describeFork(fork)))),
    createSvgElement("polyline", {points: curve.map(([x, y]) => `${getX(x)},${getY(y)}`).join(" ")}),
    ...dots.map(([x, y]) => createSvgElement("circle", {cx: getX(x), cy: getY(y), r: 2.5},
      createSvgElement("title", {}, `step ${x}: ${y.toFixed(4)}`))),
  ]);
}
