// A persistent child, for Node.js 18 or later. It scores molecules as examples/shell/score.sh does, without a
// new process for each. docs/reference/persistent.md has the messages. With `shardline dev` running:
//
//   jobs=$(shardline load ../shell/molecules.smi --as job --number)
//   shardline work "$jobs" --persistent --jobs 4 --until-done --allow-parked --keep-max best:1 -- node child.mjs

import { Socket } from "node:net";
import { createInterface } from "node:readline";

// The score is the number of heavy atoms.
function score(smiles) {
  const count = (pattern) => smiles.match(pattern)?.length ?? 0;
  if (count(/\(/g) !== count(/\)/g)) throw new Error(`unbalanced brackets in ${smiles}`);
  return count(/[BCNOPSFIcnops]/g);
}

const worker = new Socket({ fd: 3 });
const send = (message) => worker.write(JSON.stringify(message) + "\n");

// A real child would load its model here.
send({ type: "ready", version: 1 });

for await (const line of createInterface({ input: worker })) {
  const { n, tuple: [, molecule, smiles] } = JSON.parse(line);
  try {
    const atoms = score(smiles);
    send({ type: "done", n, outs: [["result", molecule, atoms], ["best", atoms, molecule]] });
  } catch (error) {
    send({ type: "fail", n, error: error.stack });
  }
}
