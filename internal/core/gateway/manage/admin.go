package manage

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// catalogCommand is an admin command that the catalog runs.
type catalogCommand struct {
	kernel.Request
	// mayHaveRun is set once an earlier step or try may have changed something.
	mayHaveRun bool
}

// inDoubt keeps a later step's error from promising that nothing changed.
func (o *catalogCommand) inDoubt(err error) error {
	if !o.mayHaveRun {
		return err
	}
	return errcode.New(errcode.OutcomeUnknown, "the command may have taken effect, and is safe to repeat: %v", errcode.OfLaterStep(err))
}

func (o *catalogCommand) Start() { o.run(func(body []byte) { o.Reply(&wire.Reply{Body: body}) }) }

// run asks the catalog for the client's own command, and goes on if that succeeds.
func (o *catalogCommand) run(next func(body []byte)) {
	o.ask(o.Name, o.identifiedBody(), func(body []byte, err error) {
		if errors.Is(err, &errcode.Error{Code: errcode.Overloaded}) { // the catalog itself knows a repeat
			err = o.inDoubt(err)
		}
		if err != nil {
			o.Fail(err)
		} else {
			next(body)
		}
	})
}

// ask runs a command of the catalog. A setting that names no version gets this node's (cluster/choices.go), which must be the latest.
func (o *catalogCommand) ask(command string, body []byte, done func([]byte, error)) {
	if o.ChangesSetting() {
		o.afterCallersVersion(func() { o.send(command, body, done) })
	} else {
		o.send(command, body, done)
	}
}

// afterCallersVersion runs next once this node's catalog is as new as the one that the setting's caller has read, or the latest if it names none.
func (o *catalogCommand) afterCallersVersion(next func()) {
	var named struct{ Version admin.Version }
	view := o.Gateway.Cluster.View()
	if json.Unmarshal(o.Body, &named) == nil && named.Version != 0 && uint64(named.Version) <= view.Version && view.ClusterVersion >= wire.Version6 {
		next()
	} else {
		o.AfterSync(next)
	}
}

// send hands a command to the catalog. Programs use spaces while they work, so those commands wait
// out a lost majority as other requests do. The others are an operator's, who is told the cause.
func (o *catalogCommand) send(command string, body []byte, done func([]byte, error)) {
	waits := command == admin.SetBag ||
		slices.Contains([]string{admin.CreateSpace, admin.SetSpace, admin.Pause, admin.Unpause, admin.DropSpace, admin.EmptySpace, admin.ListSpaces}, o.Name)
	answered := func() {}
	if waits {
		answered = o.MoveIfUnanswered()
	}
	o.Gateway.Cluster.Admin(command, body, func(reply []byte, err error) {
		answered()
		switch {
		case o.Ended():
		case err != nil && waits && slices.Contains([]errcode.Code{errcode.Timeout, errcode.OutcomeUnknown}, errcode.From(err).Code):
			o.mayHaveRun = admin.ChangesCatalog(o.Name)
			o.SuggestMoveToCatalog()
			o.ask(command, body, done)
		default:
			done(reply, err)
		}
	})
}
