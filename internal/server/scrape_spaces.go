package server

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/server/metrics"
)

// spaceUse is this node's share of each space, by the space's ID. It is worked out for each scrape, so no
// request pays for it. Bags are those of the shards led here, so a sum over nodes counts each tuple once.
type spaceUse struct {
	bags                   []admin.Bag
	fleets                 []admin.Fleet
	bills                  []admin.Bill
	connections, diskBytes map[uint64]uint64
}

func (s *server) measureSpaces(ctx context.Context) (*spaceUse, error) {
	use, cs := &spaceUse{connections: map[uint64]uint64{}}, s.loop.clients
	inspected := make(chan struct{})
	cs.post(func() {
		for c := range cs.all {
			use.connections[c.space]++
		}
		use.fleets = cs.gateway.Fleets()
		cs.gateway.ListLedBags(func(found admin.Bags) {
			use.bags, use.bills = found.Bags, found.Bills
			close(inspected)
		})
	})
	err := s.loop.await(ctx, func(done func()) {
		cs.cluster.MeasureSpaces(func(bytes map[uint64]uint64) {
			use.diskBytes = bytes
			done()
		})
	})
	if err != nil {
		return nil, err
	}
	select {
	case <-inspected:
		return use, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// scrapeSpaces adds the spaces that grant may read. A nil grant may read all. If they cannot
// be measured in time, they are left out, so that the node's own metrics still arrive.
func (s *server) scrapeSpaces(ctx context.Context, out *metrics.Scrape, grant *auth.Grant) {
	view := s.loop.node.Cluster().View()
	if view == nil {
		return
	}
	use, err := s.measureSpaces(ctx)
	if err != nil {
		s.config.Node.Log.Warn("the metrics of spaces are left out of a scrape", "cause", err)
		return
	}
	bags := bySpace(use.bags, func(bag admin.Bag) uint64 { return bag.Space })
	fleets := bySpace(use.fleets, func(fleet admin.Fleet) uint64 { return fleet.Space })
	bills := bySpace(use.bills, func(bill admin.Bill) uint64 { return bill.Space })
	for _, space := range view.Spaces() {
		if grant != nil && grant.Check(&wire.Request{Op: wire.OpCount, Space: space.ID}, view) != nil {
			continue
		}
		var claims uint64
		for _, bag := range bags[space.ID] {
			claimed := bag.Claimed - bag.Delayed // a campaign that only awaits delays has not stalled
			claims += claimed
			usable := claimed
			if !bag.Paused && !bag.OverQuota {
				usable += bag.Waiting
			}
			labels := []string{"space", space.Name, "bag", notation.Text(bag.Pattern)}
			out.Gauge("bag_waiting", "Tuples that wait in shards led here.", float64(bag.Waiting), labels...)
			out.Gauge("bag_claimed", "Jobs that are claimed in shards led here.", float64(claimed), labels...)
			out.Gauge("bag_usable_slots", "Slots that the jobs in shards led here could keep busy.", float64(usable), labels...)
			out.Gauge("bag_delayed", "Tuples that are not due yet in shards led here.", float64(bag.Delayed), labels...)
			out.Gauge("bag_done", "Jobs that were finished in shards led here.", float64(bag.Done), labels...)
			out.Gauge("bag_parked", "Jobs that are parked in shards led here.", float64(bag.Parked), labels...)
			scrapeTries(out, &bag, labels)
		}
		for _, fleet := range fleets[space.ID] {
			scrapeFleet(out, fleet.SlotUse, []string{"space", space.Name, "bag", notation.Text(fleet.Pattern)})
		}
		for _, each := range bills[space.ID] {
			scrapeBill(out, &each.Times, space.Name)
		}
		out.Gauge("space_claims", "Claims in shards led here.", float64(claims), "space", space.Name)
		out.Gauge("space_connections", "Clients here whose latest request was for the space.", float64(use.connections[space.ID]), "space", space.Name)
		out.Gauge("space_disk_bytes", "About what the space's checkpoints take on this node's disk.", float64(use.diskBytes[space.ID]), "space", space.Name)
	}
}

func bySpace[T any](items []T, spaceOf func(T) uint64) map[uint64][]T {
	groups := map[uint64][]T{}
	for _, item := range items {
		groups[spaceOf(item)] = append(groups[spaceOf(item)], item)
	}
	return groups
}

func scrapeTries(out *metrics.Scrape, bag *admin.Bag, labels []string) {
	out.Counter("bag_failed_tries", "Tries that failed in shards led here, since each was taken over.", bag.Failed, labels...)
	if bag.MedianMillis > 0 {
		out.Gauge("bag_job_median_seconds", "The median length of recent jobs in shards led here.", float64(bag.MedianMillis)/1000, labels...)
		out.Gauge("bag_job_p95_seconds", "The length within which 95% of those jobs ended.", float64(bag.P95Millis)/1000, labels...)
	}
}

func scrapeFleet(out *metrics.Scrape, use admin.SlotUse, labels []string) {
	out.Gauge("workers", "Worker loops that are connected here.", float64(use.Workers), labels...)
	out.Gauge("worker_slots", "The slots of those loops.", use.Slots, labels...)
	out.Gauge("worker_busy_slots", "How many of those slots have lately run a job, in the mean.", use.BusySlots, labels...)
	out.Counter("workers_joined", "Worker loops that have started here.", use.Joined, labels...)
	out.Counter("workers_left", "Worker loops that have ended or died here.", use.Left, labels...)
}

// scrapeBill gives gauges, since a worker that was taken for dead may come back and correct them.
func scrapeBill(out *metrics.Scrape, t *bill.Times, space string) {
	out.Gauge("bill_paid_seconds", "The slot time of the space's workers, if its bill is led here.", float64(t.Paid())/1000, "space", space)
	out.Gauge("bill_in_progress_seconds", "The part of it that is neither useful nor lost yet.", float64(t[bill.Open])/1000, "space", space)
	for _, cause := range bill.Causes {
		out.Gauge("bill_lost_seconds", "The part of it that is lost, by cause.", float64(t[cause.Part])/1000, "space", space, "cause", cause.Name)
	}
}
