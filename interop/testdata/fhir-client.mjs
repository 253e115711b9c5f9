// Makes one call with fhir-kit-client, and prints {"status", "body"}. The status
// is 0 if no answer came.
//   node fhir-client.mjs TOOLS BASE_URL TOKEN METHOD JSON_ARGUMENT
import { resolve } from "node:path";
import { pathToFileURL } from "node:url";

const [tools, baseUrl, bearerToken, method, argument] = process.argv.slice(2);
const { Client } = await import(pathToFileURL(resolve(tools, "node_modules/fhir-kit-client/dist/index.js")));

let answer;
try {
  const body = await new Client({ baseUrl, bearerToken })[method](JSON.parse(argument));
  answer = { status: Client.httpFor(body).response.status, body };
} catch (error) {
  answer = { status: error.response?.status ?? 0, body: error.response?.data ?? String(error.cause ?? error) };
}
console.log(JSON.stringify(answer));
