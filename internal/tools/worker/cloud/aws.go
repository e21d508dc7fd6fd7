package cloud

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// aws follows "Spot Instance interruption notices" in the Amazon EC2 User Guide.
type aws struct {
	// token is that of IMDSv2. Without one, only a machine that still allows IMDSv1 answers.
	token string
}

func (p *aws) ask(ctx context.Context, s *service) (*Notice, error) {
	var tokenErr error
	if p.token == "" {
		var a answer
		if a, tokenErr = s.call(ctx, request{method: http.MethodPut, path: "/latest/api/token", header: "X-aws-ec2-metadata-token-ttl-seconds", value: "21600"}); tokenErr == nil {
			p.token = a.text
		}
	}
	a, err := s.call(ctx, request{path: "/latest/meta-data/spot/instance-action", header: "X-aws-ec2-metadata-token", value: p.token})
	switch {
	case a.status == http.StatusNotFound: // Another cloud says that too, but gives no token.
		return nil, tokenErr
	case a.status == http.StatusUnauthorized && p.token != "": // The token has expired.
		p.token = ""
		return nil, nil
	case err != nil:
		return nil, cmp.Or(tokenErr, err)
	}
	var action struct{ Time time.Time }
	if json.Unmarshal([]byte(a.text), &action) != nil || action.Time.IsZero() {
		return nil, fmt.Errorf("the instance-action %.100q has no time", a.text)
	}
	return &Notice{Left: action.Time.Sub(a.now)}, nil
}
