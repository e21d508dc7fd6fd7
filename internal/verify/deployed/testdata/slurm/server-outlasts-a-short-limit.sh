# A server whose peer never starts still renews its limit at the last moment.
one_server --time 1
echo n5:7401 >addrs/1
put_jobs 1 3
await '[[ $(field "$cluster" Restarts) == 1 && $(state "$cluster") == PENDING ]]'
scontrol update JobId="${cluster}_0" StartTime=now+2
expect '[[ $(shardline count "$pattern" --timeout 10m) == 3 ]]'
