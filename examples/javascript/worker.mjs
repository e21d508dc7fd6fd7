// A campaign over HTTP, for Node.js 18 or later. With `shardline dev` running: node worker.mjs

import { randomUUID } from "node:crypto";

const [address] = (process.env.SHARDLINE_ADDR || "127.0.0.1:7400").split(",");
const space = process.env.SHARDLINE_SPACE || "default";

// JavaScript has one type of number, which would round a large int and turn 2.0 into 2.
// With "exact", such fields arrive as objects, and can be sent back as they are.
async function call(operation, body) {
  const response = await fetch(`http://${address}/v1/spaces/${space}/${operation}`, {
    method: "POST",
    body: JSON.stringify({ exact: true, id: randomUUID(), ...body }),
  });
  const reply = await response.json();
  if (!response.ok) throw new Error(`${reply.error.code}: ${reply.error.message}`);
  return reply;
}

const toFloat = (number) => ({ float: String(number) });
const fromFloat = (field) => Number(field.float ?? field);

const jobs = [
  ["dose", { int: "9007199254740993" }, toFloat(2)],
  ["dose", 7, toFloat(0.25)],
];
await call("out", { tuples: jobs });

for (const _ of jobs) {
  const { claim, tuple } = await call("claim", { pattern: ["dose", { any: "int" }, { any: "float" }] });
  const [, compound, dose] = tuple;
  await call("finish", { claim, tuple: ["doubled", compound, dose, toFloat(2 * fromFloat(dose))] });
}

for (const [, compound, dose] of jobs) {
  // The cluster keeps the tuple for a repeat of this request, until it is acknowledged.
  const take = { id: randomUUID(), pattern: ["doubled", compound, dose, { any: "float" }], timeout_ms: 10_000 };
  console.log(JSON.stringify((await call("in", take)).tuple));
  await call("acknowledge", take);
}
// Output: ["doubled",{"int":"9007199254740993"},{"float":2},{"float":4}]
// Output: ["doubled",7,0.25,0.5]
