// Middleware in the shape that Express and Connect take, shown on Node's own server.
//
//     node server.mjs CACHE
//
// It must stand behind a proxy that signs people in, and names them in the header Remote-User.

import { isUtf8 } from "node:buffer";
import { createServer } from "node:http";
import { BadArgument, Cache, NotCurrent } from "inforce";

/**
 * Lets a request through only if its user may do `action` on `resourceOf(request)`. Later handlers can
 * make further checks with `request.inforce`, which asks the last guard's `cache` and shares its proof.
 */
export function requires(cache, action, resourceOf) {
  return async (request, response, next) => {
    // An earlier guard's handle may be another store's.
    const own = cache.forRequest();
    request.inforce = own;
    let allowed;
    try {
      // Unlike `check`, this lets other requests run if it has to wait for a lease.
      allowed = await own.checkWaiting(user(request), action, resourceOf(request));
    } catch (error) {
      // Not a denial: this server does not know, and another may.
      if (error instanceof NotCurrent) return response.writeHead(503, { "retry-after": "1" }).end();
      return response.writeHead(error instanceof BadArgument ? 400 : 500).end();
    }
    return allowed ? next() : response.writeHead(403).end();
  };
}

/** Node hands over a header's bytes as if they were Latin-1. What is not UTF-8 names nobody. */
function user(request) {
  const bytes = Buffer.from(request.headers["remote-user"] ?? "", "latin1");
  return isUtf8(bytes) ? bytes.toString() : "";
}

const guard = requires(Cache.open(process.argv[2]), "read", (request) => request.url.slice(1));
const server = createServer((request, response) => {
  guard(request, response, () => response.end("the chart\n"));
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
