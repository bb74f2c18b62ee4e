"""P1, P2 and P4 for native guests, from the lines that sdk/tests/ping_pong.c prints."""

from history import Console, Observation

PEER_LOSS_LINE = "peer lost"


def find_console_violations(history):
    consoles = {console.vm: console for console in history.select(Console)}
    lost_vms = {item.vm for item in history.select(Observation) if item.state == "lost"}
    for item in {item.vm: item for item in history.select(Observation)
                 if item.state == "crashed"}.values():
        yield "guest_failed", item
    for console in consoles.values():
        for check, line in find_line_violations(console, consoles[console.peer].lines, lost_vms):
            yield check, Console(console.vm, console.peer, [line], [], console.exit_status,
                                 console.message)


def find_line_violations(console, peer_lines, lost_vms):
    lines = console.lines
    if lines[-1:] == [PEER_LOSS_LINE]:
        lines = lines[:-1]
        if console.peer not in lost_vms:
            yield "false_peer_loss", PEER_LOSS_LINE
    elif console.exit_status is not None and console.vm not in lost_vms:
        yield "console_ended", "".join(lines[-1:])
    for index, line in enumerate(lines):
        if line.startswith("FAILED"):
            yield "guest_failed", line
        elif line.split()[0] != str(index + 1):
            yield "console_line_lost_or_repeated", line
            return
        elif index < len(peer_lines) and peer_lines[index].startswith(f"{index + 1} ") and (
                line.split()[-1] != peer_lines[index].split()[-1]):
            yield "guests_disagree", f"{line}, but the peer printed {peer_lines[index]}"
            return
    for line in sorted(set(console.final_lines) - set(console.lines))[:1]:
        yield "console_rewritten", line
