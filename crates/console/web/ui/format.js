// Numbers and times, for people.

import { h } from "./dom.js";

const NUMBER = new Intl.NumberFormat("en");
const TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long" });

/** The reader's own time zone, such as "America/New_York". */
export const ZONE = TIME.resolvedOptions().timeZone;

export const number = (value) => NUMBER.format(value);

/** "1 server", "1,200 servers". */
export const count = (value, one, many = `${one}s`) =>
  `${number(value)} ${value === 1 ? one : many}`;

export const duration = (ms) => (ms < 1_000 ? `${ms} ms` : `${(ms / 1_000).toFixed(1)} s`);

/** In the reader's own time zone, which it names, with the exact instant as its title. */
export const time = (instant) =>
  h("time", { datetime: instant, title: instant }, TIME.format(new Date(instant)));

/** What was entered in a `datetime-local` field, if anything, as the API takes it. */
export const instant = (local) => (local ? new Date(local).toISOString() : undefined);
