"use strict";
// Polls status.json and history.json. All text enters the page as text nodes, never as markup.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
const LINK_WINDOW_MS = 30000;
const SLOW_SPEED = 0.4;  // Half-speed replicas are ordinary.
const MAX_CARDS_PER_CELL = 5;
const MAX_ERRORS = 10;
const MISSING = "–";

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createBar(fraction) {
  const fill = createElement("div", "");
  fill.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return createElement("div", "bar", fill);
}

function setChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function fillTable(id, headings, rows, emptyText) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map(cell => createElement(tag, "", cell)));
  setChildren(id, rows.length === 0 ? [createRow("th", [emptyText])]
    : [createRow("th", headings), ...rows.map(row => createRow("td", row))]);
}

const formatOptional = (value, format) => (value == null ? MISSING : format(value));
const formatPercent = value =>
  formatOptional(value, x => `${x < 0.1 ? Number((100 * x).toPrecision(2)) : Math.round(100 * x)}%`);
const formatRatio = value => formatOptional(value, x => `${x.toFixed(1)}×`);
const formatNumber = value => formatOptional(value, x =>
  x.toLocaleString("en-US", {notation: "compact", maximumSignificantDigits: 3}));

function formatDuration(seconds) {
  if (seconds == null) return MISSING;
  if (seconds < 1) return `${formatNumber(1000 * seconds)} ms`;
  if (seconds < 100) return `${formatNumber(seconds)} s`;
  if (seconds < 6000) return `${(seconds / 60).toFixed(0)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${(seconds / 86400).toFixed(1)} d`;
}

const isUp = worker => worker.state !== "unreachable" && worker.state !== "excluded";
const getRate = worker =>
  (isUp(worker) && worker.microbatch_seconds > 0 ? 1 / worker.microbatch_seconds : 0);
const computeSum = values => values.reduce((sum, value) => sum + value, 0);

const isCommitOverdue = status =>
  status.phase === "training" && status.seconds_since_commit > 3 * status.step_seconds + 5;

function renderBanner(phase, text) {
  document.getElementById("banner").className = phase;
  setChildren("phase", [phase]);
  setChildren("waiting-for", [text]);
}

function renderSummary(status, history) {
  const step = status.last_commit?.step ?? 0;
  const isAdvancing = status.phase === "training" && status.step_seconds != null;
  const validation = history.validation_loss.at(-1);
  const upCount = status.workers.filter(isUp).length;
  const tiles = [
    ["Committed step", `${step} / ${status.final_step}`, createBar(step / status.final_step)],
    ["Loss", formatOptional(status.last_commit?.loss, loss => loss.toFixed(4)),
      validation ? `validation ${validation[1].toFixed(4)} at step ${validation[0]}` : ""],
    ["Goodput", isAdvancing ? `${formatNumber(status.tokens_per_second)} tokens/s` : MISSING,
      isAdvancing ? `${formatDuration(status.step_seconds)} per step` : ""],
    ["Since the last commit",
      formatOptional(status.seconds_since_commit, seconds => formatDuration(Math.ceil(seconds))), ""],
    ["Time left",
      formatDuration(isAdvancing ? (status.final_step - step) * status.step_seconds : null), ""],
    ["Workers up", `${upCount} / ${status.workers.length}`, ""],
  ];
  setChildren("summary", tiles.map(([label, value, detail]) => createElement("div", "tile",
    createElement("small", "", label), createElement("b", "", value),
    createElement("small", "", detail))));
  setChildren("run", [`run ${status.run_id.slice(0, 12)}, as seen by ${status.reporter}`]);
  document.title = `${status.phase} ${step}/${status.final_step} · farpipe`;
}

function getDisplayedState(worker, speed, isStalled) {
  if (worker.state !== "computing") return worker.state;
  return isStalled ? "waiting" : speed > 0 && speed < SLOW_SPEED ? "straggler" : "computing";
}

function createWorkerMarker(worker, fastestRate, isStalled) {
  const speed = getRate(worker) / fastestRate;
  const state = getDisplayedState(worker, speed, isStalled);
  const marker = createElement("span", `marker ${state}`);
  marker.title = `${worker.name}: ${state}${speed > 0 ? `, ${formatPercent(speed)} speed` : ""}`;
  return marker;
}

function createWorkerCard(worker, fastestRate, isStalled) {
  const speed = getRate(worker) / fastestRate;
  const state = getDisplayedState(worker, speed, isStalled);
  const share = worker.assigned_microbatches > 0
    ? `${worker.finished_microbatches}/${worker.assigned_microbatches}` : "";
  const card = createElement("div", `worker ${state}`,
    createElement("div", "row", createElement("b", "", worker.name),
      createElement("span", "", speed > 0 ? `${formatPercent(speed)} speed` : "")),
    createElement("div", "row", createElement("span", "state", state.replace("_", " ")),
      createElement("small", "", share)),
    createBar(worker.finished_microbatches / worker.assigned_microbatches));
  card.dataset.name = worker.name;
  card.title = `${worker.address}\nstate of step ${worker.state_step ?? MISSING}\n` +
    `${formatDuration(worker.microbatch_seconds || null)} per microbatch`;
  return card;
}

// A large cell has a marker for each worker, and a card for the one that is down or slowest.
function createWorkerCell(workers, fastestRate, isStalled) {
  const createCard = worker => createWorkerCard(worker, fastestRate, isStalled);
  if (workers.length <= MAX_CARDS_PER_CELL) return createElement("div", "", ...workers.map(createCard));
  const slowest = workers.reduce((left, right) => (getRate(right) < getRate(left) ? right : left));
  return createElement("div", "", createCard(slowest), createElement("div", "markers",
    ...workers.map(worker => createWorkerMarker(worker, fastestRate, isStalled))));
}

// Spans the columns of the site's stages, so sites with different stages share a row.
function createSiteBlock(site, status, fastestRates) {
  const workers = status.workers.filter(worker => worker.site === site);
  const firstStage = Math.min(...workers.map(worker => worker.stage));
  const lastStage = Math.max(...workers.map(worker => worker.stage));
  const cells = createElement("div", "columns");
  for (let stage = firstStage; stage <= lastStage; ++stage) {
    cells.append(createWorkerCell(workers.filter(worker => worker.stage === stage),
      fastestRates[stage], status.phase === "stalled"));
  }
  const block = createElement("div", "site", createElement("h3", "", site), cells);
  block.style.gridColumn = `${firstStage + 1} / ${lastStage + 2}`;
  return block;
}

function createStageHeading(stage, capacity, isSlowest) {
  const isLost = stage.leader === "";
  const detail = capacity > 0 ? `${formatNumber(capacity)} microbatches/s` : MISSING;
  const heading = createElement("h3", isLost ? "stalled" : isSlowest ? "slow" : "",
    `Stage ${stage.stage}${isSlowest ? " · slowest" : ""}`,
    createElement("small", "", isLost ? "no reachable replica" : detail));
  heading.style.gridArea = `1 / ${stage.stage + 1}`;
  heading.title = stage.waiting_for && `waiting for ${stage.waiting_for}`;
  return heading;
}

function renderPipeline(status) {
  const replicas = status.stages.map(({stage}) =>
    status.workers.filter(worker => worker.stage === stage));
  const capacities = replicas.map(workers => computeSum(workers.map(getRate)));
  const minCapacity = Math.min(...capacities);
  const slowestIndex = minCapacity > 0 && replicas.length > 1 ? capacities.indexOf(minCapacity) : -1;
  const headings = status.stages.map((stage, index) =>
    createStageHeading(stage, capacities[index], index === slowestIndex));
  const fastestRates = replicas.map(workers => Math.max(...workers.map(getRate)));
  const sites = [...new Set(status.workers.map(worker => worker.site))];
  setChildren("pipeline",
    [...headings, ...sites.map(site => createSiteBlock(site, status, fastestRates))]);
  setChildren("errors", status.workers.filter(worker => worker.error).slice(0, MAX_ERRORS).map(
    worker => createElement("li", "", `${worker.name} at ${worker.address}: ${worker.error}`)));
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

function renderChart(id, curve, dots, startsAtZero) {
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
    createSvgElement("polyline", {points: curve.map(([x, y]) => `${getX(x)},${getY(y)}`).join(" ")}),
    ...dots.map(([x, y]) => createSvgElement("circle", {cx: getX(x), cy: getY(y), r: 3.5},
      createSvgElement("title", {}, `step ${x}: ${y.toFixed(4)}`))),
  ]);
}

// Turns the workers' byte counters into rates between sites.
class LinkMeter {
  #counters = new Map();  // The last value of each worker's counter.
  #samples = [];

  addStatus(status, timeMs) {
    const increments = [];
    for (const worker of status.workers) {
      for (const [destination, bytesByKind] of Object.entries(worker.sent_bytes)) {
        if (destination === worker.site) continue;
        for (const [kind, bytes] of Object.entries(bytesByKind)) {
          const key = `${worker.name} ${destination} ${kind}`;
          const increment = Math.max(bytes - (this.#counters.get(key) ?? bytes), 0);
          increments.push({source: worker.site, destination, kind, bytes: increment});
          this.#counters.set(key, bytes);
        }
      }
    }
    this.#samples = this.#samples.filter(sample => sample.timeMs > timeMs - LINK_WINDOW_MS);
    this.#samples.push({timeMs, increments});
  }

  computeLinks() {
    const seconds = (this.#samples.at(-1).timeMs - this.#samples[0].timeMs) / 1000;
    const links = new Map();
    const increments = this.#samples.slice(1).flatMap(sample => sample.increments);
    for (const {source, destination, kind, bytes} of increments) {
      const name = `${source} → ${destination}`;
      if (!links.has(name)) links.set(name, {name, sites: [source, destination], rates: {}});
      const {rates} = links.get(name);
      rates[kind] = (rates[kind] ?? 0) + 8e-6 * bytes / seconds;
    }
    return [...links.values()].sort((left, right) => left.name.localeCompare(right.name));
  }
}

function renderLinks(links, configuredLinks) {
  const rows = links.map(({name, sites, rates}) => {
    const rate = computeSum(Object.values(rates));
    const limit = configuredLinks.find(link => sites.every(site => link.sites.includes(site)))
      ?.mbit_per_second;
    const [kind, kindRate] = Object.entries(rates).sort((left, right) => right[1] - left[1])[0];
    return [name, rate.toFixed(2), formatNumber(limit), limit ? createBar(rate / limit) : "",
      formatPercent(limit && rate / limit),
      rate > 0 ? `${kind} ${formatPercent(kindRate / rate)}` : MISSING];
  });
  fillTable("links", ["Link", "Mbit/s", "Limit", "", "Use", "Largest kind"], rows,
    "No traffic between sites measured yet");
}

function renderBoundaries(status) {
  const rows = status.boundaries.map(({boundary, forward_ratio, backward_ratio}) => {
    const {metrics} = status.stages[boundary];
    return [`${boundary} → ${boundary + 1}`, formatRatio(forward_ratio), formatRatio(backward_ratio),
      formatOptional(metrics.orthogonality_error, error => error.toExponential(1)),
      formatPercent(metrics.retained_energy), formatPercent(metrics.quantization_error),
      formatPercent(metrics.codebook_use)];
  });
  fillTable("boundaries", ["Stages", "Forward ratio", "Backward ratio", "Orthogonality error",
    "Retained energy", "Quantization error", "Codebook use"], rows, "No boundary");
}

async function fetchJson(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refreshPage(linkMeter) {
  try {
    const [status, history] = await Promise.all(["status.json", "history.json"].map(fetchJson));
    linkMeter.addStatus(status, performance.now());
    renderBanner(isCommitOverdue(status) ? "delayed" : status.phase, status.waiting_for);
    renderSummary(status, history);
    renderPipeline(status);
    renderChart("loss-chart", history.loss, history.validation_loss, false);
    renderChart("goodput-chart", history.tokens_per_second, [], true);
    renderLinks(linkMeter.computeLinks(), history.links);
    renderBoundaries(status);
  } catch (error) {
    renderBanner("offline", `The run has ended or cannot be reached (${error.message.trim()}). ` +
      "The last known state is below.");
    document.title = "offline · farpipe";
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS, linkMeter);
}

refreshPage(new LinkMeter());
