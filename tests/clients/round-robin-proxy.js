// Usage: node round-robin-proxy.js NODE_URL...
// Listens on loopback, prints its URL, and sends each HTTP request to the next node in turn.

import http from "node:http";

const nodeUrls = process.argv.slice(2);
let requestCount = 0;

const server = http.createServer((request, response) => {
  const nodeUrl = nodeUrls[requestCount++ % nodeUrls.length];
  const options = { method: request.method, path: request.url, headers: request.headers };
  const nodeRequest = http.request(nodeUrl, options, (nodeResponse) => {
    response.writeHead(nodeResponse.statusCode, nodeResponse.headers);
    // `pipe` does not end the response if the node fails within it.
    nodeResponse.on("error", (error) => response.destroy(error)).pipe(response);
  });
  nodeRequest.on("error", (error) => response.destroy(error));
  request.pipe(nodeRequest);
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
