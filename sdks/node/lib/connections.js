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

  // Returns the promise of a whole `reply`, a function to `abandon` it, and one that says whether
  // it `hasBegun`. Follows no redirect. It asks for the `headers` once there is a connection, since
  // they state an age, and the machine may have slept meanwhile.
  send(method, path, { headers = () => ({}), body, signal } = {}) {
    const request = this.#http.request(this.url, { path, method, signal, agent: this.#agent });
    const abandon = (why) => request.destroy(new Error(why));
    let hasBegun = false;
    const reply = new Promise((resolve, reject) => {
      request.on("error", reject).on("response", (response) => {
        hasBegun = true;
        let text = "";
        response.setEncoding("utf8").on("data", (chunk) => (text += chunk));
        response.on("error", reject).on("end", () => resolve({ status: response.statusCode, headers: response.headers, text }));
      });
    });
    const send = () => {
      for (const [name, value] of Object.entries(headers())) request.setHeader(name, value);
      request.end(body);
    };
    request.once("socket", (socket) => (socket.connecting ? socket.once("connect", send) : send()));
    return { reply, abandon, hasBegun: () => hasBegun };
  }
}

module.exports = { Connections };
