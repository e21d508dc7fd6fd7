# Refusals of named takes and claims

## The problem

A refusal says that nothing changed. But a named request may have late tries elsewhere, and three refusals left its name open to those ([3301](../bugs/3301-refused-named-take-takes-later.md), [3302](../bugs/3302-http-take-runs-after-its-400.md)).

## The rule

A shard's refusal is the name's answer for good, unless it asks for a repeat. Only `disk_full` and `overloaded` do. Before any refusal that may have left the name open, the gateway ends the library's other copies.

## Options

| Option | Verdict |
|---|---|
| Only end the library's copies, as after `disk_full` | Not enough. HTTP tries at two nodes have no library ID in common, nor have two runs of a drain. It is kept for logs before version 7. |
| Record `disk_full` and `overloaded` too | Rejected. A full disk has no room for the record, and callers rely on repeating those. |
| Record the refusal, but not for the names of drains | Rejected. A drain passes over a refused take, so a killed run's late copy would remove rows that no file gets. |
| Record every other refusal | Chosen. |

## What it costs

A refused name keeps a record until its space is emptied, as one that found no match does. A full disk bounds both alike. A claim that got `wrong_tag` needs a new name.
A drain of release 0.6 repeats a refused take under the same name, so it stays refused until the new program continues it.
