"""The guests' programs. Each owns its ports and pages, so it knows the reply to each call."""

import contextlib
import threading
import time

from client_faults import kill_collector, take_kill_request
from harness import wait_until
from notification_checks import REDELIVERY_SECONDS
from sessions import OK, Session, UnexpectedReply, expect_error, require_expected

PAGE_BYTES = 4096
VM_PAGE_COUNT = 2048
# These pages are written once, so every migration has to carry them.
STATIC_PAGE_COUNT = 64
CELL_BYTES = 512
# Above the number of ports, grants or mappings that the scripts can hold in one VM.
AUDITED_NUMBER_COUNT = 96


def sleep_randomly(rng):
    """Mostly short intervals, and some quiet periods that span a whole migration."""
    time.sleep(rng.uniform(0.05, 0.3) if rng.random() < 0.03 else rng.uniform(0, 0.004))


def collect_notifications(run, rng, vm):
    """Take the ports of `vm` with one client at a time, and replace each that is killed."""
    redelivery_time = 0
    while not run.stop_observers.is_set():
        session = Session(run, vm, is_collector=True)
        with contextlib.suppress(UnexpectedReply), session:
            while not run.stop_observers.is_set():
                session.call("take_pending", timeout_ms=rng.choice((0, 20, 50)))
                # The scripts keep their ports open until a killed client's ports are due.
                vm.take_count += session.pending_call.start > redelivery_time
                # While this sleeps, pending bits have to migrate with the VM.
                sleep_randomly(rng)
        if not session.is_killed:
            return
        redelivery_time = run.history.get_time() + 2 * REDELIVERY_SECONDS


def wait_for_take(vm):
    """Return once a take_pending has started and ended, so that P1 has a deadline."""
    take_count = vm.take_count + 2
    wait_until(lambda: vm.take_count >= take_count or vm.is_lost, f"{vm.name} takes its ports")


def check_port(session, port, state, **fields):
    session.call("get_port", port=port, expected=[{"state": state, **fields}])


def exchange_notifications(rng, ends):
    """`ends` are the (session, port) pairs of one bound channel."""
    (sender, port), (receiver, target_port) = rng.sample(ends, 2)
    is_masked = rng.random() < 0.3
    if is_masked:
        receiver.call("mask", port=target_port)
    for _ in range(rng.choice((1, 1, 3, 20, 60))):
        sender.call("notify", port=port, target_port=target_port)
        sleep_randomly(rng)
    if not is_masked and take_kill_request(sender.run):
        wait_for_take(receiver.vm)
        with kill_collector(sender.run, rng, receiver.vm):
            sender.call("notify", port=port, target_port=target_port)
    if is_masked:
        wait_for_take(receiver.vm)
        receiver.call("unmask", port=target_port)
    wait_for_take(receiver.vm)


def run_channel_script(run, rng, offerer, binder):
    """Bind, notify on, rebind and close a channel. No other script binds these two VMs."""
    remote = offerer.vm.name
    offers = [offerer.call("allocate_port", remote=binder.vm.name)["port"] for _ in range(2)]
    bind_counts = dict.fromkeys(offers, 0)
    port = None
    for _ in range(rng.randint(1, 8)):
        offer = rng.choice(offers)
        if port is None:
            port = binder.call("bind", remote=remote, remote_port=offer)["port"]
        else:
            binder.call("rebind", port=port, remote=remote, remote_port=offer)
        bind_counts[offer] += 1
        for _ in range(rng.randint(0, 2)):
            exchange_notifications(rng, [(offerer, offer), (binder, port)])
        check_port(binder, port, "bound", remote=remote, remote_port=offer)
        check_port(offerer, offer, "bound", remote_port=port, bind_count=bind_counts[offer])
        if rng.random() < 0.4:
            binder.call("close", port=port)
            port = offer = None
        for other in set(offers) - {offer}:
            check_port(offerer, other, "unbound", bind_count=bind_counts[other])
            offerer.call("notify", port=other, expected=expect_error("port_not_bound"))
    if port is None:
        cross_bind_and_close(offerer, binder, offers[0])
    elif rng.random() < 0.5:
        offerer.send("close", port=offer)
        binder.send("close", port=port)
        require_expected(offerer.receive(), binder.receive())
    else:
        binder.call("notify", port=port, target_port=offer)
        offerer.call("notify", port=offer, target_port=port)
        offerer.call("close", port=offer)
        check_port(binder, port, "unbound")
        wait_for_take(binder.vm)
        binder.call("rebind", port=port, remote=remote, remote_port=offer,
                    expected=expect_error("closed_but_bind_refused"))


def cross_bind_and_close(offerer, binder, offer):
    binder.send("bind", remote=offerer.vm.name, remote_port=offer,
                expected=[OK, *expect_error("port_not_offered")])
    offerer.send("close", port=offer)
    reply, _ = require_expected(binder.receive(), offerer.receive())
    if reply["ok"]:
        check_port(binder, reply["port"], "unbound")


class GrantedPage:
    """A page of `granter` that `mapper` has mapped, as cells that either VM reads and writes."""

    def __init__(self, run, granter, mapper):
        self.name, self.owner = next(run.id_counter), granter.vm
        self.page = STATIC_PAGE_COUNT + next(granter.vm.page_counter) % (
            VM_PAGE_COUNT - STATIC_PAGE_COUNT)
        self.ref = granter.call("grant", remote=mapper.vm.name, page=self.page,
                                writable=True)["ref"]
        self.handle = mapper.call("map", remote=granter.vm.name, ref=self.ref)["handle"]
        self.offsets = range(0, PAGE_BYTES, CELL_BYTES)
        self.write_count = 0

    def access_cell(self, session, verb, offset, **fields):
        cell = f"{self.name}+{offset}"
        if session.vm is self.owner:
            session.call(f"{verb}_memory", address=self.page * PAGE_BYTES + offset, cell=cell,
                         **fields)
        else:
            session.call(f"{verb}_grant", handle=self.handle, offset=offset, cell=cell, **fields)

    def write_cell(self, session, offset):
        self.write_count += 1
        value = f"{self.name:08x}{self.write_count:08x}"
        self.access_cell(session, "write", offset, hex=value * (CELL_BYTES // 8))

    def read_cell(self, session, offset):
        self.access_cell(session, "read", offset, length=CELL_BYTES)


def read_cells(run, rng, page, vm, peer, stop):
    with contextlib.suppress(UnexpectedReply), Session(run, vm, peer) as session:
        while not stop.is_set():
            page.read_cell(session, rng.choice(page.offsets))
            sleep_randomly(rng)


def run_grant_script(run, rng, granter, mapper):
    """Write cells from both VMs while a third client reads them."""
    page = GrantedPage(run, granter, mapper)
    for offset in page.offsets:
        page.write_cell(mapper, offset)
    stop = threading.Event()
    reader = threading.Thread(target=read_cells, args=(
        run, type(rng)(rng.random()), page, *rng.sample([granter.vm, mapper.vm], 2), stop))
    reader.start()
    try:
        for _ in range(rng.randint(20, 200)):
            offset = rng.choice(page.offsets)
            if rng.random() < 0.5:
                page.read_cell(granter, offset)
            page.write_cell(mapper if rng.random() < 0.8 else granter, offset)
            sleep_randomly(rng)
    finally:
        stop.set()
        reader.join()
    granter.call("revoke", ref=page.ref, expected=expect_error("grant_in_use"))
    mapper.call("unmap", handle=page.handle)
    for offset in page.offsets:
        page.read_cell(granter, offset)
    ref = granter.call("grant", remote=mapper.vm.name, page=0, writable=False)["ref"]
    handle = mapper.call("map", remote=granter.vm.name, ref=ref)["handle"]
    mapper.call("write_grant", handle=handle, offset=0, hex="00",
                expected=expect_error("read_only"))
    mapper.call("read_grant", handle=handle, offset=0, length=8,
                expected=[{"hex": granter.vm.contents[:16]}])


def free_allocations(*sessions):
    for op, field, attribute in (("unmap", "handle", "handles"), ("revoke", "ref", "refs"),
                                 ("close", "port", "ports")):
        for session in sessions:
            for number in sorted(getattr(session, attribute)):
                session.call(op, **{field: number})


def check_peer_loss(session):
    """Check what a VM sees of its lost peer, and free what it shared with it."""
    lost_name, session.peer = session.peer.name, None
    for port in session.ports:
        wait_until(lambda: session.call("get_port", port=port)["state"] == "unbound",
                   f"port {port} of {session.vm.name} to the lost {lost_name} is unbound")
    for ref in sorted(session.refs):
        wait_until(lambda: session.call("revoke", ref=ref,
                                        expected=[OK, *expect_error("grant_in_use")])["ok"],
                   f"grant {ref} of {session.vm.name} to the lost {lost_name} is released")
    either_error = expect_error("outcome_unknown", "remote_gone")
    for handle in sorted(session.handles):
        for expected in (either_error, expect_error("remote_gone")):
            session.call("read_grant", handle=handle, offset=0, length=1, expected=expected)
        session.call("unmap", handle=handle, expected=[OK, *expect_error("remote_gone")])
    for expected in (either_error, expect_error("remote_gone")):
        session.call("bind", remote=lost_name, remote_port=1, expected=expected)
    free_allocations(session)


def run_script(run, rng, script, first_vm, second_vm):
    """Run `script` a few times on one pair of new clients."""
    with Session(run, first_vm, second_vm) as first, Session(run, second_vm, first_vm) as second:
        try:
            for _ in range(rng.randint(1, 3)):
                if not run.stop_load.is_set():
                    script(run, rng, *rng.sample([first, second], 2))
                    free_allocations(first, second)
        except UnexpectedReply:
            wait_until(lambda: first_vm.is_lost or second_vm.is_lost,
                       f"a loss explains a reply to client {first.client} or {second.client}")
            for session in (first, second):
                if not session.vm.is_lost:
                    with contextlib.suppress(UnexpectedReply):
                        check_peer_loss(session)


def audit_vm(run, vm):
    """Check the static pages, and that no repeated call has leaked a port, grant or mapping."""
    with contextlib.suppress(UnexpectedReply), Session(run, vm) as session:
        if vm.is_lost:
            session.call("get_port", port=1, expected=expect_error("vm_lost"))
            return
        session.call("read_memory", address=0, length=len(vm.contents) // 2,
                     expected=[{"hex": vm.contents}])
        for number in range(1, AUDITED_NUMBER_COUNT):
            states = ("free", "unbound") if number in vm.abandoned_ports else ("free",)
            session.call("get_port", port=number, expected=[{"state": item} for item in states])
            session.call("revoke", ref=number, expected=expect_error("invalid_grant"))
            session.call("unmap", handle=number, expected=expect_error("invalid_handle"))
