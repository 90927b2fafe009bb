// Guards a caller's data, of which JSON would drop parts in silence. A tuple that lost a value
// would take it from each check, and a check that lost a link would go by the stored tuples.
"use strict";

const { BadArgument } = require("./errors.js");

/**
 * Gives `data` back, unless JSON would lose some of it. It may be absent as a whole.
 * @template T
 * @param {string} name What the caller knows it as.
 * @param {T} data
 * @param {{ hasOptionalFields?: boolean }} [options] Whether its entries may have undefined fields.
 * @returns {T}
 */
function whole(name, data, { hasOptionalFields = false } = {}) {
  if (data == null) return data;
  JSON.stringify(data, function (key, value) {
    const isOmitted = value === undefined && hasOptionalFields && this !== data;
    // An invalid date has become null by now.
    if (isOmitted || (value === null ? this[key] === null : isKept(value))) return value;
    const part = key ? `${JSON.stringify(key)} in ${name}` : name;
    throw new BadArgument(`${part} must be plain data, and not ${describe(this[key])}`, "bad_setting");
  });
  return data;
}

/** @param {unknown} value */
function isKept(value) {
  if (typeof value !== "object") return ["string", "boolean"].includes(typeof value) || Number.isFinite(value);
  // A test runner's sandbox has an Object of its own.
  const prototype = Object.getPrototypeOf(value);
  return Array.isArray(value) || prototype === null || Object.getPrototypeOf(prototype) === null;
}

/** @param {unknown} value */
function describe(value) {
  return value === undefined || typeof value === "number" ? String(value) : `this ${Object(value).constructor?.name}`;
}

module.exports = { whole };
