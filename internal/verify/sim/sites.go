package sim

import "time"

// vanishedAfter is how long a server waits for a silent machine before it ends the connection.
const vanishedAfter = 10 * time.Second

// cutLink lets nothing pass between the client and any node for a while, not even a hang-up.
func (c *client) cutLink(duration time.Duration) {
	s, conn := c.s, c.conn
	c.offlineUntil = max(c.offlineUntil, s.Now()+duration)
	if conn == nil {
		return
	}
	conn.up, conn.down = max(conn.up, c.offlineUntil), max(conn.down, c.offlineUntil)
	if duration > vanishedAfter {
		s.After(vanishedAfter, func() {
			conn.life.Post(func() {
				if conn.gateway != nil {
					conn.gateway.Lose()
				}
			})
		})
	}
}
