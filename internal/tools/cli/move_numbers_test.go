package cli_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestNoMoveGivesTwoRowsOneNumber(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"own load": moveMeetsALoad, "two stagings": movesMeetEachOther, "at once": movesAtOnce, "free numbers": movesOfFreeNumbers,
	})
}

// loadNumbered makes a space if it is not the shell's, and loads two molecules there.
func (s *shell) loadNumbered(space, atom string) {
	if space != s.space && !strings.Contains(s.ok("space", "list"), space) {
		s.ok("space", "create", space)
	}
	s.ok("load", s.write(atom+".csv", "smiles\nCC"+atom+"\nCCC"+atom+"\n"), "--as", "job", "--number", "--space", space)
}

func moveMeetsALoad(s *shell) {
	staging := s.space + "-staging"
	s.loadNumbered(staging, "O")
	s.loadNumbered(s.space, "N")
	for _, pattern := range []string{jobs, `(?, ?, ?)`, `("job", 1, ?string)`, `("job", ?int>0, "CCCO")`} {
		s.fails(2, "numbers 0 to 1", "move", pattern, "--space", staging, "--to-space", s.space)
	}
	reply, err := http.Post("http://"+s.cluster.Addrs()[0]+"/v1/spaces/"+staging+"/move", "application/json", //nolint:noctx // the test's limit bounds it
		strings.NewReader(`{"pattern": ["job", {"any": "int"}, {"any": "string"}], "to_space": "`+s.space+`"}`))
	require.NoError(s, err)
	body, err := io.ReadAll(reply.Body)
	require.NoError(s, errors.Join(err, reply.Body.Close()))
	s.counts(jobs, 2, 0, 0)
	require.Contains(s, string(body), "numbers 0 to 1")

	s.loadNumbered(staging, "S")
	s.prints("2", "move", `("job", ?int>=2, ?string)`, "--space", staging, "--to-space", s.space)
}

func movesOfFreeNumbers(s *shell) {
	first, second := s.space+"-first", s.space+"-second"
	for space, atom := range map[string]string{first: "O", second: "S"} {
		s.ok("space", "create", space)
		s.ok("load", s.write(atom+".csv", "smiles\n"+strings.Repeat("CC"+atom+"\n", 9)+"CCC"+atom+"\n"), "--as", "job", "--number", "--space", space)
	}
	s.loadNumbered(s.space, "N")
	s.prints("3", "move", `("job", ?int>=7, ?string)`, "--space", first, "--to-space", s.space)
	s.prints("1", "move", `("job", 4, ?string)`, "--space", second, "--to-space", s.space)
	s.fails(2, "numbers 0 to 1", "move", jobs, "--space", first, "--to-space", s.space)
	s.fails(2, "numbers 4 to 4", "move", `("job", ?int>=2, ?string)`, "--space", first, "--to-space", s.space)
	s.fails(2, "numbers 7 to 9", "move", `("job", 8, ?string)`, "--space", second, "--to-space", s.space)
	s.prints("2", "move", `("job", ?int>=5, ?string)`, "--space", first, "--to-space", s.space)
	s.prints("4", "move", `("job", ?int, "CCO")`, "--to-space", first)
}

func movesMeetEachOther(s *shell) {
	first, second := s.space+"-first", s.space+"-second"
	s.loadNumbered(first, "O")
	s.loadNumbered(second, "N")
	s.prints("1", "move", `("job", 0, ?string)`, "--space", first, "--to-space", s.space)
	s.prints("1", "move", jobs, "--space", first, "--to-space", s.space)
	s.prints("2", "move", jobs, "--to-space", first)
	s.prints("2", "move", jobs, "--space", first, "--to-space", s.space)
	s.prints("2", "cancel", jobs) // their results would still have the numbers
	s.fails(2, "numbers 0 to 0", "move", jobs, "--space", second, "--to-space", s.space)
	s.loadNumbered(s.space, "S")
	s.sameLines("job,2,CCS\njob,3,CCCS", s.ok("export", jobs))
}

func movesAtOnce(s *shell) {
	client, err := shardline.Connect(s.Context(), s.cluster.Addrs())
	require.NoError(s, err)
	defer client.Close()
	atoms := []string{"O", "N", "S"}
	for _, atom := range atoms {
		s.loadNumbered(s.space+"-"+atom, atom)
	}
	var moves sync.WaitGroup
	for _, atom := range atoms {
		moves.Go(func() { // all but one are refused
			_, _ = client.Space(s.space+"-"+atom).Move(s.Context(), shardline.Pattern{"job", shardline.Int, shardline.String}, shardline.ToSpace(s.space))
		})
	}
	moves.Wait()
	s.counts(jobs, 2, 0, 0)
}
