// An application and its clients, for outside.rs. Each message is the time at which it was sent.
"use strict";

const { spawn } = require("node:child_process");
const { createServer } = require("node:http");
const { createInterface } = require("node:readline");
const { WebSocket, WebSocketServer } = require("ws");

const [port, front] = process.argv.slice(2);
const origin = (scheme) => `${scheme}://ana:example@127.0.0.1:${front}`;
const wards = {};
let browser;

/** Notes a stamp that one end has heard, or else that it has closed. */
function note(ward, name, stamp) {
  wards[ward] ??= {};
  wards[ward][name] ??= { latest_ms: null, is_closed: false };
  const end = wards[ward][name];
  if (stamp === null) end.is_closed = true;
  else if (stamp > 0) end.latest_ms = Math.max(end.latest_ms, stamp);
}

/** Runs in Node and in the browser. */
function converse(socket, hear) {
  const timer = setInterval(() => socket.readyState === 1 && socket.send(`${Date.now()}`), 2);
  socket.onmessage = ({ data }) => hear(Number(data));
  socket.onerror = () => {};
  socket.onclose = () => {
    clearInterval(timer);
    hear(null);
  };
}

/** The page's script. It takes orders, and reports, on a socket that goes round the guard. */
function page(control) {
  control.onmessage = ({ data: ward }) => {
    const hearer = (name) => (stamp) => control.send(JSON.stringify([ward, name, stamp]));
    const path = `${location.host}/wards/${ward}`;
    converse(new WebSocket(`ws://${path}/chromium`), hearer("chromium"));
    const events = new EventSource(`http://${path}/events`);
    events.onmessage = ({ data }) => hearer("events")(Number(data));
    events.onerror = () => {
      events.close();
      hearer("events")(null);
    };
  };
}

function stamp(stream, spell) {
  const timer = setInterval(() => stream.writableNeedDrain || stream.write(spell(Date.now())), 2);
  stream.on("error", () => {}).on("close", () => clearInterval(timer));
}

function listen(stream, hear) {
  const lines = createInterface({ input: stream });
  lines.on("error", () => {}).on("line", (line) => hear(Number.parseInt(line, 10)));
}

/** The clients of one round. The application writes faster than curl reads. */
function open(ward) {
  browser.send(ward);
  converse(new WebSocket(`${origin("ws")}/wards/${ward}/ws`), (it) => note(ward, "ws", it));
  const curl = (name, ...flags) => {
    const url = `${origin("http")}/wards/${ward}/${name}`;
    const child = spawn("curl", ["--silent", "--fail", "--noproxy", "*", ...flags, url]);
    return child.on("close", () => note(ward, name, null));
  };
  const download = curl("download", "--no-buffer", "--limit-rate", "2M");
  listen(download.stdout, (it) => note(ward, "download", it));
  stamp(curl("upload", "--upload-file", "-").stdin, (now) => `${now} ${"x".repeat(100)}\n`);
}

function control(order, ward, reply) {
  if (!browser) return reply.writeHead(503).end();
  if (order === "open") open(ward);
  reply.end(JSON.stringify(wards[ward] ?? {}));
}

const server = createServer({ requestTimeout: 0 }, (request, reply) => {
  const [, top, ward, name] = request.url.split("/");
  if (top === "control") return control(ward, name, reply);
  if (name === "page") {
    const script = `${converse}; (${page})(new WebSocket("ws://127.0.0.1:${port}/control"))`;
    return reply.writeHead(200, { "Content-Type": "text/html" }).end(`<script>${script}</script>`);
  }
  const hear = (it) => note(ward, `${name}'s application`, it);
  hear(0);
  request.socket.on("close", () => hear(null));
  if (name === "upload") return listen(request, hear);
  if (name === "download") return stamp(reply, (now) => `${now} ${"x".repeat(32 << 10)}\n`);
  stamp(reply.writeHead(200, { "Content-Type": "text/event-stream" }), (now) => `data: ${now}\n\n`);
});

new WebSocketServer({ server }).on("connection", (socket, request) => {
  const [, top, ward, name] = request.url.split("/");
  if (top !== "control") return converse(socket, (it) => note(ward, `${name}'s application`, it));
  browser = socket.on("message", (data) => note(...JSON.parse(data)));
});

/** The browser ends with this process, since its pipe for debugging then closes. */
async function browse() {
  const headers = { Authorization: `Basic ${btoa("ana:example")}` };
  const page = () => fetch(`http://127.0.0.1:${front}/wards/4/page`, { headers }).catch(() => {});
  while (!(await page())?.ok) await new Promise((resolve) => setTimeout(resolve, 50));
  const flags = [
    "--headless",
    "--no-sandbox",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-background-timer-throttling",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--remote-debugging-pipe",
    "--user-data-dir=chromium",
  ];
  const stdio = ["ignore", "ignore", "inherit", "pipe", "pipe"];
  const child = spawn("chromium", [...flags, `${origin("http")}/wards/4/page`], { stdio });
  child.on("exit", () => process.exit(1));
}

server.listen(port, "127.0.0.1", browse);
