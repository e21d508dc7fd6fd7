"""A submitted function raises an exception of the script's own class, whose constructor builds the message. The future must raise that
class with that message. CONTROL=1 uses classes without a constructor."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    pairs = program(
        c,
        """
import json, os, shardline

class BadMolecule(ValueError):
    def __init__(self, smiles, why): super().__init__(f"{smiles}: {why}")
class CannotEmbed(ValueError):
    def __init__(self, smiles): super().__init__(f"cannot embed {smiles}")
if os.environ.get("CONTROL"): del BadMolecule.__init__, CannotEmbed.__init__

def prepare(): raise BadMolecule("CC(=O", "open bracket")
def embed(): raise CannotEmbed("C1CC1")

def caught(call):
    try: call()
    except Exception as error: return repr(error)

with shardline.connect().executor(processes=1) as executor:
    print(json.dumps([[caught(f), caught(executor.submit(f).result)] for f in (prepare, embed)]))
""",
    )
verdict(all(a == b for a, b in pairs), "; ".join(f"{a} arrives as {b}" for a, b in pairs))
