// The panels about servers: health, nodes and the map of shards.

import { badge, byId, heading, html, show, table } from "./dom.js";
import { count, counted, rate } from "./format.js";

const HEAT_LEVELS = 5;
// Above this many shards, the map's squares are small.
const MANY_SHARDS = 128;
// The darkest shade needs at least this load, so that an idle cluster looks idle.
const LEAST_PEAK = 100;

let shards = [];
let pointedAt;

const loadOf = (group) => group.reduce((sum, shard) => sum + shard.load, 0);
const nameOf = (node) => node.listed_as ?? node.addr;

export function showCluster(status) {
  shards = status.shards;
  const led = Map.groupBy(shards, (shard) => shard.leader);
  const nodes = status.nodes.toSorted((a, b) => a.up - b.up);
  showHealth(nodes, led.get("")?.length ?? 0);
  showNodes(nodes, led);
  showMap(led);
  showDetail();
}

// Says that shards have lost their majority, if any has. An election alone is no such loss.
export function lostMajority({ nodes, shards }) {
  const up = new Set(nodes.filter((node) => node.up).map((node) => node.addr));
  const hasMajority = (replicas) => 2 * replicas.filter((addr) => up.has(addr)).length > replicas.length;
  const lost = shards.filter((shard) => !shard.leader && !hasMajority(shard.replicas ?? []));
  return lost.length > 0 &&
    `No majority for ${count(lost.length)} of ${counted(shards.length, "shard")}: this node reaches ${up.size} of ${counted(nodes.length, "node")}. ` +
    "Their tuples cannot be read or changed until more nodes are back.";
}

function showHealth(nodes, leaderless) {
  const up = nodes.filter((node) => node.up).length;
  show(byId("health"),
    badge(up === nodes.length ? "good" : "warn", `${up} of ${counted(nodes.length, "node")} up`),
    badge(leaderless ? "bad" : "good", `${count(shards.length - leaderless)} of ${counted(shards.length, "shard")} led`),
    badge("", `${rate(loadOf(shards))} commands/s`));
}

function showNodes(nodes, led) {
  const held = Map.groupBy(shards.flatMap((shard) => shard.replicas ?? []), (addr) => addr);
  const row = (node) => [
    html("span", { class: "located" }, html("code", {}, node.addr), node.zone && badge("", node.zone)),
    [node.up ? badge("good", "up") : badge("bad", "down"), node.state !== "active" && badge("", node.state), node.disk_full && badge("bad", "disk full")],
    count(led.get(nameOf(node))?.length ?? 0), count(held.get(nameOf(node))?.length ?? 0), rate(loadOf(led.get(nameOf(node)) ?? [])),
  ];
  show(byId("nodes"), heading("Nodes"), table(["Address", "State", "Leads", "Replicas", "Commands/s"], nodes.map(row)));
}

function showMap(led) {
  const peak = Math.max(LEAST_PEAK, ...shards.map((shard) => shard.load));
  // The scale is logarithmic, since one shard often has most of the load.
  const heat = (load) => Math.round((HEAT_LEVELS * Math.log1p(load)) / Math.log1p(peak));
  const square = (shard) => html("i", { class: shard.leader ? `heat${heat(shard.load)}` : "leaderless", "data-shard": shard.id });
  const scale = Array.from({ length: HEAT_LEVELS + 1 }, (_, level) => html("i", { class: `heat${level}` }));
  show(byId("shards"),
    heading("Shards by leader", html("span", { class: "squares legend" }, "idle ", scale, ` ${rate(peak)} commands/s`)),
    html("div", { class: `scroll map ${shards.length > MANY_SHARDS ? "dense" : ""}` },
      [...led.keys()].sort().map((leader) => [
        leader ? html("code", {}, leader) : badge("bad", "no leader"),
        html("div", { class: "squares" }, led.get(leader).map(square)),
      ])));
}

function showDetail() {
  const pointed = shards.find((shard) => String(shard.id) === pointedAt);
  const shard = pointed ?? shards.reduce((a, b) => (b.load > a.load ? b : a), shards[0]);
  show(byId("shard-detail"), shard && [
    html("b", {}, `${pointed ? "Shard" : "Busiest: shard"} ${shard.id}`),
    `, ${rate(shard.load)} commands/s, term ${shard.term}, ${shard.leader ? `led by ${shard.leader}` : "no leader"}.`,
    html("br", {}),
    `Replicas: ${(shard.replicas ?? []).join(", ")}.`,
    shard.learners && ` Copying to ${shard.learners.join(", ")}.`,
  ]);
}

byId("shards").addEventListener("pointerover", (event) => {
  pointedAt = event.target.dataset.shard ?? pointedAt;
  showDetail();
});
byId("shards").addEventListener("mouseleave", () => {
  pointedAt = undefined;
  showDetail();
});
