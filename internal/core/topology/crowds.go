package topology

// Machine stands for the name of a client's machine. A few names share each number, which keeps a Census small.
type Machine uint16

// Machines is how many such numbers there are.
const Machines = 4096

// Crowd is some clients that run on one machine and follow a node's advice to move.
type Crowd struct {
	Machine Machine
	Clients int
}

// Census is a gateway's crowds, in order of machine.
type Census struct {
	Crowds []Crowd
	// Changing is set while the gateway is sending some of them elsewhere.
	Changing bool
}

// Relocation asks one gateway to send a crowd to another.
type Relocation struct {
	Crowd
	To string
}
