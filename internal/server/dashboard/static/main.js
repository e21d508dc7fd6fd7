// Polls the node, and asks for a token when it wants one.

import { forgetToken, get, hasToken, setToken } from "./api.js";
import { showBags, takesWrongTypes } from "./bags.js";
import { showBills } from "./bills.js";
import { lostMajority, showCluster } from "./cluster.js";
import { byId, html, notice, show, showOptions } from "./dom.js";
import { followFleets, showFleets, withLengths } from "./fleets.js";
import { counted } from "./format.js";
import { History } from "./history.js";
import { clearPreview, previewSpace } from "./preview.js";
import { followScores, readScores, showScores } from "./scores.js";

const REFRESH_SECONDS = 2;
const HIDDEN_REFRESH_SECONDS = 30;
const TIMEOUT_SECONDS = 5;
const LATE_SECONDS = 1.5;
const NOTICES_OF_A_KIND = 8;
const OTHER_NODES = 3;
const NO_TUPLES = { bags: [], blocked: [], loads: [], scores: [], whole: false };

const main = document.querySelector("main");
let history = new History();
let tuples = NO_TUPLES;
let problems = [];
let fullSpaces = [];
let nodes = []; // as last heard
let absentSpace; // named in the address, but not among the spaces
let timer; // set only between refreshes

const chosen = (row) => [row.space, ""].includes(byId("space").value);

async function refresh() {
  clearTimeout(timer);
  timer = undefined;
  const late = setTimeout(showLate, 1000 * LATE_SECONDS);
  const [status, bags, spaces] = await Promise.all([get("v1/status", TIMEOUT_SECONDS), getBags(), get("v1/spaces", TIMEOUT_SECONDS)]);
  clearTimeout(late);
  const refused = [status, bags, spaces].find((reply) => reply.status === 401);
  if (refused) return askForToken(hasToken() && refused.error);
  timer = setTimeout(refresh, 1000 * (document.hidden ? HIDDEN_REFRESH_SECONDS : REFRESH_SECONDS));

  if (status.value) {
    showCluster(status.value);
    nodes = status.value.nodes;
    main.hidden = byId("space-choice").hidden = false;
  } else {
    show(byId("health"));
  }
  if (spaces.value) {
    fullSpaces = spaces.value.spaces.filter(({ advice }) => advice).map(({ name, advice }) => ({ space: name, advice }));
    const options = spaces.value.spaces.map(({ name }) => [name, name]);
    const named = new URLSearchParams(location.search).get("space");
    absentSpace = options.some(([name]) => name === named) ? null : named;
    showOptions(byId("space"), [["", "All"], ...options], named);
    showOptions(byId("try-space"), options, byId("try-space").value || byId("space").value);
    previewSpace(byId("try-space").value); // the tried space may have been dropped
  }
  if (bags.value) tuples = withHistory(bags);
  else history.interrupt();
  tuples = { ...tuples, whole: Boolean(bags.value) && !bags.value.missing };
  byId("sign-out").hidden = !hasToken();
  main.classList.toggle("stale", !status.value);
  byId("health").classList.remove("stale");
  problems = listProblems(status, bags);
  showTuples();
}

// A node that has lost its peers waits for them, and until then the page would look healthy.
function showLate() {
  main.classList.add("stale");
  byId("health").classList.add("stale");
  if (!problems.length) problems = [["warn", "The cluster is slow to answer, so this page may be out of date."]];
  showTuples();
}

function withHistory({ value, scores, time }) {
  const bags = history.record(value.bags.map(withDelayedApart), value.missing, time);
  const now = { time, spell: history.spell };
  const fleets = followFleets(withLengths(value.fleets ?? [], bags), tuples.fleets, { ...now, whole: !value.fleets_at_least });
  return { ...value, bags, fleets, scores: scores ? followScores(scores, tuples.scores, bags, now) : tuples.scores };
}

// A node counts delayed tuples as claimed, but no worker has them.
const withDelayedApart = ({ delayed = 0, ...bag }) => ({ ...bag, delayed, claimed: bag.claimed - delayed });

// The time is when the request left, as shards that do not answer delay the reply.
async function getBags() {
  const reply = { time: performance.now() / 1000, ...(await get("v1/bags?exact=true&fleets=true", TIMEOUT_SECONDS)) };
  if (reply.value && !reply.value.missing) reply.scores = await readScores(reply.value.bags.filter(chosen), tuples.scores);
  return reply;
}

function otherNodes() {
  const others = nodes.filter((node) => node.up && node.addr !== location.host).slice(0, OTHER_NODES);
  const link = ({ addr }) => [" ", html("a", { href: `${location.protocol}//${addr}/${location.search}` }, addr)];
  return others.length > 0 && [" Other nodes serve it too:", others.map(link)];
}

// A token that is limited to spaces gets none of the cluster's advice, which may name any space.
function ownAdvice() {
  const name = (trouble, group) => group.length > 0 && `${trouble}: ${group.map((node) => node.addr).join(", ")}. Tell the cluster's administrator.`;
  return [
    name("Not answering", nodes.filter((node) => !node.up)),
    name("Nearly out of disk", nodes.filter((node) => node.disk_full)),
    name("Much slower than the other nodes", nodes.filter((node) => node.slow)),
    name("Holding work back", nodes.filter((node) => node.held_back)),
  ].filter(Boolean);
}

function listProblems(status, bags) {
  if (status.error) return [["bad", `Not up to date: ${status.error}. This page keeps trying.`, otherNodes]];
  const found = (status.value.advice ?? ownAdvice()).map((text) => ["warn", text]);
  const majority = lostMajority(status.value);
  if (majority) found.unshift(["bad", majority]);
  if (bags.error) found.push(["bad", `The bags are not up to date: ${bags.error}.`]);
  if (bags.value?.missing) found.push(["warn", `${counted(bags.value.missing.length, "shard")} did not answer, so the counts may be too low.`]);
  if (bags.value?.cut) found.push(["warn", "There are too many bags to list, so small ones may be missing or too low. Try a pattern for its exact counts."]);
  return found;
}

function warnings(texts) {
  const more = texts.length - NOTICES_OF_A_KIND;
  return [...texts.slice(0, NOTICES_OF_A_KIND), ...(more > 0 ? [`And ${more} more of that kind, which \`shardline status\` lists.`] : [])]
    .map((text) => notice("warn", text));
}

function showTuples() {
  const blocked = tuples.blocked.filter(chosen);
  const loads = tuples.loads.filter(chosen);
  const bags = showBags({ bags: tuples.bags.filter(chosen), blocked, loads, fleets: tuples.fleets, whole: tuples.whole, space: byId("space").value });
  showBills(tuples.bills?.filter(chosen) ?? [], bags);
  showFleets(tuples.fleets?.filter(chosen) ?? []);
  showScores(tuples.scores.filter((row) => row.isShown && chosen(row)), tuples.bags.filter(chosen));
  show(byId("notices"),
    absentSpace && notice("warn", `There is no space ${JSON.stringify(absentSpace)}, so this page shows all spaces.`),
    problems.map(([level, text, more]) => notice(level, text, more?.())),
    warnings(fullSpaces.filter(chosen).map(({ advice }) => advice)),
    warnings((tuples.fleets ?? []).filter(chosen).flatMap(({ advice }) => advice ?? [])),
    warnings(loads.map((load) => `In ${load.space}: ${load.advice}`)),
    warnings(blocked.filter(takesWrongTypes).map((row) => `Workers are waiting on the wrong types. ${row.advice}`)));
}

// Polling rests until there is a token, and what the last one saw is forgotten.
function askForToken(refusal) {
  forgetToken();
  [history, tuples, problems, fullSpaces, nodes, absentSpace] = [new History(), NO_TUPLES, [], [], [], null];
  showTuples();
  clearPreview();
  byId("try-form").reset();
  for (const id of ["health", "space", "try-space"]) show(byId(id));
  show(byId("refusal"), refusal && notice("bad", refusal));
  main.hidden = byId("space-choice").hidden = byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  byId("sign-in").reset();
  byId("sign-in").hidden = true;
  refresh();
});

byId("sign-out").addEventListener("click", () => {
  forgetToken();
  location.reload();
});

byId("space").addEventListener("change", () => {
  const space = byId("space").value;
  window.history.replaceState(null, "", space ? `?${new URLSearchParams({ space })}` : location.pathname);
  absentSpace = null;
  previewSpace(space || byId("try-space").value);
  showTuples();
});

document.addEventListener("visibilitychange", () => {
  if (!document.hidden && timer) refresh();
});

refresh();
