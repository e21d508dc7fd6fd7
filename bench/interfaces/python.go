package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"
)

//go:embed door.py
var pythonProgram string

// pythonDoor asks door.py to make each call and to time it.
type pythonDoor struct {
	cmd     *exec.Cmd
	calls   io.WriteCloser
	answers *json.Decoder
}

func startPython(space string) (*pythonDoor, error) {
	cmd := exec.Command(*python, "-c", pythonProgram, *addr, space)
	cmd.Stderr = os.Stderr
	calls, inErr := cmd.StdinPipe()
	answers, outErr := cmd.StdoutPipe()
	return &pythonDoor{cmd, calls, json.NewDecoder(answers)}, errors.Join(inErr, outErr, cmd.Start())
}

func (d *pythonDoor) do(_ context.Context, op string, input []byte) ([]byte, time.Duration, error) {
	if err := json.NewEncoder(d.calls).Encode([]any{op, input}); err != nil {
		return nil, 0, err
	}
	var answer struct {
		Got  []byte
		Took time.Duration
	}
	err := d.answers.Decode(&answer)
	if err == nil && answer.Took == 0 {
		err = errors.ErrUnsupported
	}
	return answer.Got, answer.Took, err
}

func (d *pythonDoor) stop() {
	_ = d.calls.Close() // which ends it
	_ = d.cmd.Wait()    // it has printed any error
}
