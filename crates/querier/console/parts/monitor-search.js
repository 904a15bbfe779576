// Finding a few monitors among thousands. The querier searches, sorts and pages them.

import { form, h, link } from "../dom.js";
import { number } from "../format.js";

const PAGE_SIZE = 50;
const ORDERS = {
  state: "State, with trouble first",
  name: "Name",
  matches: "Most matches",
  checked: "Longest unchecked",
  every: "Shortest period",
  owner: "Owner",
};

/** @typedef {{ search: string, sort: string, offset: number }} Listing */

/**
 * @param {{ search?: string, sort?: string, offset?: string }} parameters Those of the page's address.
 * @returns {Listing}
 */
export function listingOf({ search = "", sort = "", offset = "" }) {
  return {
    search,
    sort: Object.hasOwn(ORDERS, sort) ? sort : "state",
    offset: Math.max(0, parseInt(offset, 10) || 0),
  };
}

/** @param {Listing} listing */
export function listingPath({ search, sort, offset }) {
  const query = new URLSearchParams({ search, sort });
  return `/v1/monitors?${query}&offset=${offset}&limit=${PAGE_SIZE}`;
}

/** @param {Listing} listing */
export function searchForm({ search, sort }) {
  const options = Object.entries(ORDERS).map(([value, title]) =>
    h("option", { value, selected: value === sort }, title),
  );
  /** @param {Record<string, string>} fields */
  const show = (fields) => (location.hash = link("monitors", fields));
  return form(
    ".row.filters",
    show,
    h(
      "label.wide",
      "Words of a monitor, its question or its owner",
      h("input", { name: "search", type: "search", value: search }),
    ),
    h("label", "Sort by", h("select", { name: "sort" }, options)),
    h("button.primary", "Search"),
  );
}

/**
 * Links to the pages before and after this one, if there are any.
 *
 * @param {Listing} listing
 * @param {{ total: number, next: number | null }} page
 */
export function pager(listing, { total, next }) {
  const { offset } = listing;
  /** @type {(title: string, offset: number) => Element} */
  const turn = (title, offset) =>
    h("a.button", { href: link("monitors", { ...listing, offset }) }, title);
  if (offset === 0 && next === null) return null;
  const shown = `${number(offset + 1)} to ${number(next ?? total)} of ${number(total)}`;
  return h(
    "div.row",
    offset > 0 && turn("Previous", Math.max(0, Math.min(offset, total) - PAGE_SIZE)),
    offset < total && h("span.quiet", shown),
    next !== null && turn("Next", next),
  );
}
