# When the servers fall behind

## The questions for separate machines

Three million slots and their servers do not fit on 32 cores, and one disk cannot stand for six. That leaves these questions, which take six servers, eight computers for the fleet and one owner, of eight cores each.

1. With three million slots, is the rise of the settles the servers' doing, or that of a full load generator? Which work fills the busiest loop?
2. Where does the main job's time go at full size, before and after each big change?
3. Do six disks store a wave of 12 GB within its notice, beside a neighbour?
