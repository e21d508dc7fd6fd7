"""Shared by these cases."""

from lib import *

CONTROL = bool(os.environ.get("CONTROL"))


def build(c, source, name="program"):
    """Builds a Go program against the checkout that the case is run from."""
    (c.dir / f"{name}.go").write_text(source)
    subprocess.run(["go", "build", "-o", c.dir / name, c.dir / f"{name}.go"], check=True)
    return c.dir / name


def total(c, name):
    return sum(c.metric(i, name) for i in c.procs)


def cpu_of(c, work):
    """The nodes' processor seconds while work runs."""
    before = sum(c.cpu())
    work()
    return sum(c.cpu()) - before


WAVE = """package main
import ("bufio"; "context"; "crypto/rand"; "fmt"; "os"; "sync"; "time"; "github.com/shardline/shardline")
func main() {
	state := make([]byte, BYTES)
	rand.Read(state)
	noticed, notice := context.WithCancel(context.Background())
	var started, ended sync.WaitGroup
	started.Add(JOBS)
	for range MACHINES {
		space, err := shardline.Connect(context.Background(), nil)
		if err != nil { panic(err) }
		ended.Go(func() {
			space.Work(noticed, shardline.Pattern{"job", shardline.Int}, func(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
				started.Done()
				<-shardline.Notice(ctx)
				if shardline.ClaimOf(ctx).SaveAndWait(ctx, state) == nil { fmt.Println("stored") }
				<-ctx.Done()
				return shardline.Effects{}, ctx.Err()
			}, shardline.WithSlots(JOBS/MACHINES), shardline.WithGrace(4*time.Minute))
		})
	}
	started.Wait()
	fmt.Println("running")
	bufio.NewReader(os.Stdin).ReadString('\\n')
	notice()
	ended.Wait()
}"""


def start_wave(c, jobs, size, machines):
    """Runs the jobs on so many Go workers, and gives all of them notice. Returns their process, and a list that gains an item for each state that is stored."""
    program = build(
        c,
        WAVE.replace("BYTES", str(size))
        .replace("JOBS", str(jobs))
        .replace("MACHINES", str(machines)),
    )
    c.http().must("out", tuples=[["job", n] for n in range(jobs)])
    fleet = subprocess.Popen(
        [program], env=c.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    c.others.append(fleet)
    assert fleet.stdout.readline() == "running\n"
    stored = []
    threading.Thread(
        target=lambda: [stored.append(line) for line in fleet.stdout], daemon=True
    ).start()
    fleet.stdin.write("notice\n")
    fleet.stdin.flush()
    return fleet, stored
