"use strict";
// Figures that follow from several successive statuses.

const METER_WINDOW_MS = 30000;
const MIN_BOTTLENECK_USE = 0.6;
const BOTTLENECK_HYSTERESIS = 0.1;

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
    this.#samples = this.#samples.filter(sample => sample.timeMs > timeMs - METER_WINDOW_MS);
    this.#samples.push({timeMs, increments});
  }

  // Returns Mbit/s by kind.
  computeRates(sourceSite, destinationSite) {
    const seconds = (this.#samples.at(-1).timeMs - this.#samples[0].timeMs) / 1000;
    const rates = {};
    const increments = this.#samples.slice(1).flatMap(sample => sample.increments);
    for (const {source, destination, kind, bytes} of increments) {
      if (source !== sourceSite || destination !== destinationSite) continue;
      rates[kind] = (rates[kind] ?? 0) + 8e-6 * bytes / seconds;
    }
    return rates;
  }
}

// Averages the use of stages and links, and follows the busiest of them.
class BottleneckMeter {
  #samples = [];
  #bottleneck;

  // `uses` maps the name of each resource to the fraction of the time in which it is busy.
  addUses(uses, timeMs) {
    this.#samples = this.#samples.filter(sample => sample.timeMs > timeMs - METER_WINDOW_MS);
    this.#samples.push({timeMs, uses});
    // In a balanced pipeline the busiest resource differs from one sample to the next.
    const getScore = name => this.getMeanUse(name) + (name === this.#bottleneck ? BOTTLENECK_HYSTERESIS : 0);
    this.#bottleneck = [...uses.keys()].filter(name => getScore(name) >= MIN_BOTTLENECK_USE)
      .sort((left, right) => getScore(right) - getScore(left))[0];
  }

  getMeanUse(name) {
    const uses = this.#samples.map(sample => sample.uses.get(name)).filter(use => use != null);
    return uses.length > 0 ? uses.reduce((sum, use) => sum + use) / uses.length : 0;
  }

  // Returns undefined if no resource is busy enough to set the pace.
  getBottleneck() {
    return this.#bottleneck;
  }
}
