// A count over time. The line and band join verified answers only.

import { fill, h, svg } from "../dom.js";
import { clock, number } from "../format.js";
import { headline, likelyInterval } from "../explain.js";

const [MAX_WIDTH, HEIGHT] = [1100, 300];
const [LEFT, TOP, BOTTOM] = [64, 12, HEIGHT - 28];
/** The pixels that the page's and the card's margins take from the window's width. */
const MARGINS = 80;
const WIDTH_PER_TICK = 220;
const WIDTH_PER_MARKER = 10;

/** `describe` puts a point into words. A `threshold` is drawn as a line. */
export function chart(points, options = {}) {
  const frame = h("div");
  let drawnAt;
  // Drawn at about the size at which it is shown, since scaling would shrink the text too.
  const fit = () => {
    const width = Math.min(MAX_WIDTH, innerWidth - MARGINS);
    if (width !== drawnAt) fill(frame, draw(points, width, options));
    drawnAt = width;
  };
  fit();
  new ResizeObserver(() => requestAnimationFrame(fit)).observe(frame);
  return frame;
}

function draw(points, width, { describe = headline, threshold }) {
  const [right, ticks] = [width - 20, Math.ceil(width / WIDTH_PER_TICK)];
  const isDense = points.length * WIDTH_PER_MARKER > right - LEFT;
  const time = (point) => new Date(point.asked_at).getTime();
  const start = time(points[0]);
  const span = Math.max(time(points.at(-1)) - start, ticks * 1000);
  const x = (point) => LEFT + 12 + ((time(point) - start) / span) * (right - LEFT - 24);

  // A suspect interval can reach the size of the fleet, so it is cut off and does not set the scale.
  // Nor do whole stores that are closed or dark, or the hosts on which the question failed.
  const isVerified = (point) => point.status === "verified";
  const top = (point) => (likelyInterval(point) ?? point.interval)[1];
  const highest = Math.max(
    threshold || 1,
    ...points.map((p) => (isVerified(p) ? Math.min(top(p), 2 * p.count + 1) : (p.count ?? 0))),
  );
  const step = roundStep(highest / 5);
  const steps = Math.floor(highest / step) + 1;
  const y = (hosts) => Math.max(TOP, BOTTOM - (hosts / (step * steps)) * (BOTTOM - TOP));

  const level = (hosts) => [
    svg("line.grid", { x1: LEFT, x2: right, y1: y(hosts), y2: y(hosts) }),
    svg("text", { x: LEFT - 10, y: y(hosts) + 4, "text-anchor": "end" }, number(hosts)),
  ];
  const tick = (asked_at) =>
    svg("text", { x: x({ asked_at }), y: HEIGHT - 6, "text-anchor": "middle" }, clock(asked_at));
  const stretch = (run) => {
    const along = (value) => run.map((point) => `${x(point)},${y(value(point))}`);
    const band = [...along(top), ...along((p) => p.interval[0]).reverse()];
    return [
      svg("polygon.band", { points: band.join(" ") }),
      svg("polyline", { points: along((p) => p.count).join(" ") }),
    ];
  };
  const marker = (point) => {
    const title = svg("title", `${clock(point.asked_at)}, ${point.status}: ${describe(point)}`);
    // When no host was heard there is no count, but there is an interval, and it is the whole fleet.
    const hosts = point.count ?? point.interval?.[0];
    const [across, up] = [x(point), y(hosts)];
    if (hosts == null) return svg("path.gap", { d: `M${across},${TOP}V${BOTTOM}` }, title);
    if (isVerified(point)) return svg("circle", { cx: across, cy: up, r: isDense ? 2 : 4 }, title);
    const whisker = `M${across},${y(point.interval[0])}V${y(point.interval[1])}`;
    return svg("path.doubtful", { d: `${whisker}M${across},${up - 7}l7,12h-14z` }, title);
  };

  const runs = [[]];
  for (const point of points) {
    if (isVerified(point)) runs.at(-1).push(point);
    else runs.push([]);
  }
  return svg(
    isDense ? "svg.chart.dense" : "svg.chart",
    {
      viewBox: `0 0 ${width} ${HEIGHT}`,
      role: "img",
      "aria-label": "Matches over time. The table below has the figures.",
    },
    Array.from({ length: steps + 1 }, (_, n) => level(n * step)),
    Array.from({ length: ticks + 1 }, (_, n) => tick(start + (span * n) / ticks)),
    runs.map(stretch),
    threshold != null && svg("g.threshold", level(threshold)[0]),
    points.map(marker),
  );
}

/** The least of 1, 2, 5, 10, 20... that is at least `rough`. */
function roundStep(rough) {
  const power = 10 ** Math.max(0, Math.floor(Math.log10(rough)));
  return [1, 2, 5, 10].map((digit) => digit * power).find((step) => step >= rough);
}
