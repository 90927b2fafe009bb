// A pool of connections to one node. `fetch` takes several times the CPU, which limits a burst.
"use strict";

const { WINDOW } = require("./budget.js");

const IDLE_TIMEOUT_MS = 5000;

class Connections {
  #http;
  #agent;

  constructor(url) {
    this.url = url;
    this.#http = url.protocol === "https:" ? require("node:https") : require("node:http");
    this.#agent = new this.#http.Agent({ keepAlive: true, maxFreeSockets: WINDOW, timeout: IDLE_TIMEOUT_MS });
  }

  // Returns the promise of a whole `reply`, and a function to `abandon` it. Follows no redirect.
  send(method, path, { headers, body, signal } = {}) {
    const request = this.#http.request(this.url, { path, method, headers, signal, agent: this.#agent });
    const abandon = (why) => request.destroy(new Error(why));
    const reply = new Promise((resolve, reject) => {
      request.on("error", reject).on("response", (response) => {
        let text = "";
        response.setEncoding("utf8").on("data", (chunk) => (text += chunk));
        response.on("error", reject).on("end", () => resolve({ status: response.statusCode, headers: response.headers, text }));
      });
    });
    request.end(body);
    return { reply, abandon };
  }
}

module.exports = { Connections };
