// The hosts that an answer names, by region and store.

import { mayAsk, post } from "../api.js";
import { button, fill, h, link } from "../dom.js";
import { number, plural } from "../format.js";
import { isSample, listsOnlySome } from "../explain.js";

const STORES_SHOWN = 5;
const HOSTS_SHOWN = 3;

export const hostLink = (name) => h("a", { href: link("host", { name }) }, name);

/** Looks up the hosts' stores and regions. If that fails, the hosts are listed as "unknown". */
export async function placesOf(hosts) {
  const { places } = await post("/v1/places", { hosts }).catch(() => ({ places: [] }));
  const found = new Map(places.map((place) => [place.host, place]));
  return hosts.map((host) => found.get(host) ?? { host, store: "unknown", region: "unknown" });
}

export function hostsView(answer, askBy) {
  const { hosts, count } = answer;
  const sampled = listsOnlySome(answer) && hosts.length;
  const regions = h("div.regions");
  const places = placesOf(hosts);
  const show = async (text) => {
    const fits = (place) => Object.values(place).some((name) => name.toLowerCase().includes(text));
    const found = largestFirst((await places).filter(fits), "region");
    fill(
      regions,
      found.length
        ? found.map((region) => regionView(region, sampled))
        : h("p.quiet", "None of these fits."),
    );
  };
  const oninput = ({ target }) => show(target.value.toLowerCase());
  show("");

  const total = `${isSample(answer) ? "about " : ""}${number(count)}`;
  const sample = `${number(hosts.length)} of ${total}, drawn at random. A host that is not here may still match.`;
  const [badge, remark] = sampled
    ? ["sample", sample]
    : answer.exact
      ? ["all", "Every match among the hosts that answered."]
      : ["proven", "These signed that they match. There may be more."];
  return h(
    "section.card.hosts",
    h(
      "div.row",
      h("h2", "Hosts", h("span.badge", badge)),
      h("span.quiet", remark),
      h("input.end", {
        type: "search",
        placeholder: "Filter",
        "aria-label": "Filter hosts",
        oninput,
      }),
    ),
    sampled &&
      mayAsk() &&
      h(
        "div.row",
        button(".plain", "For each region’s count, ask again by region", () =>
          askBy(answer, "region"),
        ),
      ),
    regions,
  );
}

/**
 * The first `few` of `names`, and a button for the rest. If only one would be hidden, all are
 * shown.
 */
export function nameList(names, few, rest = "more") {
  const list = h("ul.names");
  const item = (name) => h("li", name);
  const showAll = () => fill(list, names.map(item));
  if (names.length <= few + 1) return showAll();
  const more = button(".plain", `${number(names.length - few)} ${rest}`, showAll);
  return fill(list, [...names.slice(0, few), more].map(item));
}

/**
 * `sampled` is the sample's size, or false for a full list. A sample shows shares, since its
 * numbers would be misread as counts.
 */
function regionView([region, places], sampled) {
  const stores = largestFirst(places, "store");
  const list = h("dl");
  const storeView = ([store, hosts]) => [
    h("dt", store, !sampled && h("span.quiet", number(hosts.length))),
    h(
      "dd",
      nameList(
        hosts.map(({ host }) => hostLink(host)),
        HOSTS_SHOWN,
        sampled ? "more sampled" : "more",
      ),
    ),
  ];
  const show = (count) => fill(list, stores.slice(0, count).map(storeView));
  const showAll = (element) => {
    show();
    element.remove();
  };
  show(STORES_SHOWN);
  const more = stores.length - STORES_SHOWN;
  const size = sampled
    ? `${Math.round((100 * places.length) / sampled) || "<1"}% of the sample`
    : `${number(places.length)} in ${plural(stores.length, "store")}`;
  return h(
    "section",
    h("h3", region, h("span.quiet", size)),
    list,
    more > 0 &&
      button(".plain", plural(more, sampled ? "more sampled store" : "more store"), showAll),
  );
}

function largestFirst(places, label) {
  return [...Map.groupBy(places, (place) => place[label])].sort(
    ([, a], [, b]) => b.length - a.length,
  );
}
