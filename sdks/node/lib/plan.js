// A filter for the application's own query. index.d.ts describes it.
"use strict";

const { whole } = require("./json.js");

class Plan {
  #render;

  /**
   * @param {string} planned
   * @param {(rendering: string) => string} render
   */
  constructor(planned, render) {
    const { position, token, filter } = JSON.parse(planned);
    this.position = position;
    this.token = token;
    this.filter = filter;
    this.#render = render;
  }

  /**
   * @param {string} format
   * @param {object} [table]
   * @param {string} [placeholder]
   */
  sql(format, table, placeholder) {
    whole("table", table, { hasOptionalFields: true });
    return JSON.parse(this.#render(JSON.stringify({ format, table, placeholder })));
  }

  /** @param {object} [table] */
  cerbos(table) {
    return this.sql("cerbos", table);
  }
}

module.exports = { Plan };
