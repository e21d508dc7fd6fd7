// Polls the node, and asks for a token when it wants one.

import { forgetToken, get, hasToken, setToken } from "./api.js";
import { showBags } from "./bags.js";
import { showCluster } from "./cluster.js";
import { byId, notice, show, showOptions } from "./dom.js";
import { counted } from "./format.js";
import { History } from "./history.js";
import { clearPreview } from "./preview.js";

const REFRESH_SECONDS = 2;
const HIDDEN_REFRESH_SECONDS = 30;
const PATIENCE_SECONDS = 5;
const MISMATCH_NOTICES = 3;

const main = document.querySelector("main");
let history = new History();
let tuples = { bags: [], blocked: [] };
let problems = [];
let timer; // set only between refreshes

async function refresh() {
  clearTimeout(timer);
  timer = undefined;
  const [status, bags, spaces] = await Promise.all([get("v1/status", PATIENCE_SECONDS), getBags(), get("v1/spaces", PATIENCE_SECONDS)]);
  const refused = [status, bags, spaces].find((reply) => reply.status === 401);
  if (refused) return askForToken(hasToken() && refused.error);
  timer = setTimeout(refresh, 1000 * (document.hidden ? HIDDEN_REFRESH_SECONDS : REFRESH_SECONDS));

  if (status.value) {
    showCluster(status.value);
    main.hidden = byId("space-choice").hidden = false;
  } else {
    show(byId("health"));
  }
  if (spaces.value) {
    const options = spaces.value.spaces.map(({ name }) => [name, name]);
    showOptions(byId("space"), [["", "All"], ...options]);
    showOptions(byId("try-space"), options);
  }
  if (bags.value) tuples = { ...bags.value, bags: history.record(bags.value.bags, bags.value.missing, bags.time) };
  byId("sign-out").hidden = !hasToken();
  main.classList.toggle("stale", !status.value);
  problems = listProblems(status, bags);
  showTuples();
}

// The time is when the request left, as shards that do not answer delay the reply.
async function getBags() {
  return { time: performance.now() / 1000, ...(await get("v1/bags?exact=true", PATIENCE_SECONDS)) };
}

function listProblems(status, bags) {
  if (status.error) return [["bad", `Not up to date: ${status.error}. This page keeps trying, and every other node serves it too.`]];
  const found = (status.value.advice ?? []).map((text) => ["warn", text]);
  if (bags.error) found.push(["bad", `The bags are not up to date: ${bags.error}.`]);
  if (bags.value?.missing) found.push(["warn", `${counted(bags.value.missing.length, "shard")} did not answer, so the counts may be too low.`]);
  return found;
}

function showTuples() {
  const chosen = (row) => [row.space, ""].includes(byId("space").value);
  const blocked = tuples.blocked.filter(chosen);
  const mismatches = blocked.filter((row) => row.advice).slice(0, MISMATCH_NOTICES);
  showBags(tuples.bags.filter(chosen), blocked);
  show(byId("notices"),
    problems.map(([level, text]) => notice(level, text)),
    mismatches.map((row) => notice("warn", `Workers are waiting on the wrong types. ${row.advice}`)));
}

// Polling rests until there is a token, and what the last one saw is forgotten.
function askForToken(refusal) {
  forgetToken();
  [history, tuples, problems] = [new History(), { bags: [], blocked: [] }, []];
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
  byId("try-space").value = byId("space").value || byId("try-space").value;
  showTuples();
});

document.addEventListener("visibilitychange", () => {
  if (!document.hidden && timer) refresh();
});

refresh();
