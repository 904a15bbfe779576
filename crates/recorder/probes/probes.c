// SPDX-License-Identifier: MIT OR GPL-2.0-only
//
// What runs in the kernel. It only watches: every packet is let through.
// `src/events.rs` reads these events. After a change, run `probes/build`.
//
// The kernel lends the helpers that read its memory only to code under a GPL-compatible licence.

#include <linux/bpf.h>
#include <stdbool.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>

char LICENSE[] SEC("license") = "Dual MIT/GPL";

// The kernel's types, with only the fields that are read. The loader finds their real offsets.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct timespec64 { __s64 tv_sec; long tv_nsec; };
struct super_block { __u32 s_dev; };
struct inode { unsigned long i_ino; __s64 i_size; struct super_block *i_sb; __s64 i_ctime_sec; __u32 i_ctime_nsec; };
struct inode___before_6_11 { struct timespec64 __i_ctime; };
struct inode___before_6_6 { struct timespec64 i_ctime; };
struct qstr { const unsigned char *name; };
struct dentry { struct dentry *d_parent; struct qstr d_name; };
struct vfsmount { struct dentry *mnt_root; };
struct mount { struct mount *mnt_parent; struct dentry *mnt_mountpoint; struct vfsmount mnt; };
struct path { struct vfsmount *mnt; struct dentry *dentry; };
struct file { struct path f_path; struct inode *f_inode; };
struct mm_struct { unsigned long arg_start, arg_end; };
typedef struct { __u32 val; } kuid_t;
struct cred { kuid_t euid; };
struct fs_struct { struct path root, pwd; };
struct pid_namespace { struct task_struct *child_reaper; };
struct nsproxy { struct pid_namespace *pid_ns_for_children; };
struct task_struct {
	struct mm_struct *mm; const struct cred *cred; struct task_struct *real_parent, *group_leader;
	struct fs_struct *fs; struct nsproxy *nsproxy; int tgid; char comm[16];
};
// `interp` is `filename` unless an interpreter has taken the place of that file.
struct linux_binprm { struct file *file; const char *filename, *interp; };
#pragma clang attribute pop

#define RING_BYTES (4 << 20)
#define PATH_BYTES 4096
#define NAME_BYTES 256
#define PATH_STEPS 48
#define COMMAND_BYTES 16384
#define LOOKUP_BYTES 4096
#define SHORT_LOOKUP_BYTES 128
// A flow that goes on sending is reported this often. `Kind::slack_ms` allows for it.
#define REPORT_EVERY_NS 5000000000ULL
// The recorder has this many tries at opening a new program before that has gone.
#define PROMPT_RUNS 8

enum kind { PROCESS, CONNECTION, LOOKUP, KINDS };
enum { PATH_IS_CUT = 1, DATA_IS_CUT = 2, INBOUND = 4, REPEATED = 8, STREAM = 16, OF_A_SCRIPT = 32, HAS_DIRECTORY = 64 };
enum { TCP = 6, UDP = 17, SYN = 0x02, ACK = 0x10 };

struct head { __u64 since_boot_ns; __u32 kind, flags; };

struct process {
	struct head head;
	__u64 inode, size, changed_s;
	__u32 changed_ns, device, pid, uid, called_bytes, path_bytes;
	// Where two of the paths end: the program's, and that of the directory in which a script was called.
	// The rest leads to a script's root from that of its `jailer`, unless that is 0.
	__u32 program_end, directory_end, jailer;
	// Its parent and its container's first process, or 0 for one that has another root.
	__u32 neighbours[2], spare;
	char parent_name[16];
	// The name that it was called by, its paths' parts from last to first, and its arguments.
	char data[2 * PATH_BYTES + NAME_BYTES + COMMAND_BYTES];
};

struct file_version { __u64 inode, changed_s; __u32 changed_ns, device; };

struct flow { __u32 address[4]; __u16 remote_port, local_port; __u32 protocol; };
struct connection { struct head head; struct flow flow; };
// Over UDP, a packet may yet be split into datagrams of `split_bytes`.
struct lookup { struct head head; __u32 bytes, split_bytes; char data[LOOKUP_BYTES]; };

// The socket tells apart flows that look alike in two network namespaces.
struct flow_key { struct flow flow; __u64 socket; };
struct flow_state { __u64 reported_ns, flags; };

// The control group whose programs are recorded, or 0 for all.
const volatile __u64 only_cgroup = 0;

struct { __uint(type, BPF_MAP_TYPE_RINGBUF); __uint(max_entries, RING_BYTES); } events SEC(".maps");

#define MAP(name, kind, entries, key_type, value_type) \
	struct { __uint(type, kind); __uint(max_entries, entries); __type(key, key_type); __type(value, value_type); } name SEC(".maps")
MAP(lost, BPF_MAP_TYPE_ARRAY, KINDS, __u32, __u64);
MAP(scratch, BPF_MAP_TYPE_PERCPU_ARRAY, 1, __u32, struct process);
MAP(runs, BPF_MAP_TYPE_LRU_HASH, 16384, struct file_version, __u32);
MAP(flows, BPF_MAP_TYPE_LRU_HASH, 32768, struct flow_key, struct flow_state);
// These two are by socket: those that were accepted, and where each last addressed a datagram.
MAP(accepted, BPF_MAP_TYPE_LRU_HASH, 32768, __u64, bool);
MAP(addressed, BPF_MAP_TYPE_LRU_HASH, 8192, __u64, struct flow);

static __always_inline void count_lost(__u32 kind)
{
	__u64 *count = bpf_map_lookup_elem(&lost, &kind);
	if (count)
		__sync_fetch_and_add(count, 1);
}

// The recorder looks several times a second anyway, so most events wake it only when the ring fills.
static __always_inline __u64 wake_if_filling(void)
{
	return bpf_ringbuf_query(&events, BPF_RB_AVAIL_DATA) > RING_BYTES / 8 ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP;
}

static __always_inline void identify(struct process *event, struct inode *inode)
{
	struct inode___before_6_11 *older = (void *)inode;
	struct inode___before_6_6 *oldest = (void *)inode;

	event->inode = BPF_CORE_READ(inode, i_ino);
	event->size = BPF_CORE_READ(inode, i_size);
	event->device = BPF_CORE_READ(inode, i_sb, s_dev);
	if (bpf_core_field_exists(inode->i_ctime_sec)) {
		event->changed_s = BPF_CORE_READ(inode, i_ctime_sec);
		// The top bit says whether anyone has asked for the time.
		event->changed_ns = BPF_CORE_READ(inode, i_ctime_nsec) & 0x7fffffff;
	} else if (bpf_core_field_exists(older->__i_ctime)) {
		event->changed_s = BPF_CORE_READ(older, __i_ctime.tv_sec);
		event->changed_ns = BPF_CORE_READ(older, __i_ctime.tv_nsec);
	} else {
		event->changed_s = BPF_CORE_READ(oldest, i_ctime.tv_sec);
		event->changed_ns = BPF_CORE_READ(oldest, i_ctime.tv_nsec);
	}
}

// Waking the recorder costs more than all the rest, so only a program's first runs do.
static __always_inline __u64 wake_if_new(struct process *event)
{
	struct file_version file = { event->inode, event->changed_s, event->changed_ns, event->device };
	__u32 one = 1, *count = bpf_map_lookup_elem(&runs, &file);

	if (!count)
		bpf_map_update_elem(&runs, &file, &one, BPF_ANY);
	else if (*count < PROMPT_RUNS)
		*count += 1;
	else
		return wake_if_filling();
	return BPF_RB_FORCE_WAKEUP;
}

// A directory or a file, as one mount shows it.
struct place { struct vfsmount *mnt; struct dentry *dentry; };
#define PLACE(from, ...) ((struct place){ BPF_CORE_READ(from, __VA_ARGS__.mnt), BPF_CORE_READ(from, __VA_ARGS__.dentry) })

// Adds a path from `root`, or without one from the top of its mount namespace. Returns whether it is whole.
static __always_inline bool add_path(struct process *event, struct place end, struct place root)
{
	struct dentry *dentry = end.dentry;
	struct mount *mount = 0;
	// Kept in the map, where the verifier does not follow each value that it could take.
	volatile __u32 *used = &event->path_bytes;
	__u32 offset = __builtin_preserve_field_info(mount->mnt, BPF_FIELD_BYTE_OFFSET);

	mount = (void *)end.mnt - offset;
	for (int step = 0; step < PATH_STEPS; step++) {
		if (root.dentry && dentry == root.dentry && (void *)mount + offset == root.mnt)
			return true;
		if (dentry == BPF_CORE_READ(mount, mnt.mnt_root)) {
			struct mount *above = BPF_CORE_READ(mount, mnt_parent);
			if (above == mount)
				return !root.dentry;
			dentry = BPF_CORE_READ(mount, mnt_mountpoint);
			mount = above;
			continue;
		}
		const unsigned char *name = BPF_CORE_READ(dentry, d_name.name);
		long bytes = bpf_probe_read_kernel_str(&event->data[(event->called_bytes + *used) & (2 * PATH_BYTES - 1)], NAME_BYTES, name);
		if (bytes <= 0 || *used + bytes >= PATH_BYTES)
			return false;
		*used += bytes;
		struct dentry *parent = BPF_CORE_READ(dentry, d_parent);
		// A file that is only in memory is in no directory.
		if (parent == dentry)
			return !root.dentry;
		dentry = parent;
	}
	return false;
}

static __always_inline __u32 pid_if_under(struct task_struct *task, struct place root)
{
	struct place own = PLACE(task, fs, root);
	return own.mnt == root.mnt && own.dentry == root.dentry ? BPF_CORE_READ(task, tgid) : 0;
}

SEC("raw_tp/sched_process_exec")
int on_exec(struct bpf_raw_tracepoint_args *context)
{
	struct task_struct *task = (void *)context->args[0];
	struct linux_binprm *program = (void *)context->args[2];
	__u32 first = 0;

	if (only_cgroup) {
		bool is_inside = false;
		for (int level = 0; level < 16 && !is_inside; level++)
			is_inside = bpf_get_current_ancestor_cgroup_id(level) == only_cgroup;
		if (!is_inside)
			return 0;
	}
	struct process *event = bpf_map_lookup_elem(&scratch, &first);
	if (!event)
		return 0;
	long called = bpf_probe_read_kernel_str(event->data, PATH_BYTES, BPF_CORE_READ(program, filename));
	event->head = (struct head){ bpf_ktime_get_boot_ns(), PROCESS, 0 };
	event->pid = bpf_get_current_pid_tgid() >> 32;
	event->uid = BPF_CORE_READ(task, cred, euid.val);
	event->parent_name[0] = 0;
	BPF_CORE_READ_STR_INTO(&event->parent_name, task, real_parent, group_leader, comm);
	event->called_bytes = called > 0 ? called : 0;
	event->path_bytes = 0;

	struct file *file = BPF_CORE_READ(program, file);
	identify(event, BPF_CORE_READ(file, f_inode));
	if (!add_path(event, PLACE(file, f_path), (struct place){}))
		event->head.flags |= PATH_IS_CUT;
	event->program_end = event->directory_end = event->path_bytes;
	event->jailer = 0;

	// The kernel has closed a script by now. These are what it takes to find that once the process has gone.
	struct place root = PLACE(task, fs, root);
	struct task_struct *parent = BPF_CORE_READ(task, real_parent);
	event->neighbours[0] = pid_if_under(parent, root);
	event->neighbours[1] = pid_if_under(BPF_CORE_READ(task, nsproxy, pid_ns_for_children, child_reaper), root);
	if (BPF_CORE_READ(program, interp) != BPF_CORE_READ(program, filename)) {
		event->head.flags |= OF_A_SCRIPT;
		if (event->data[0] != '/' && add_path(event, PLACE(task, fs, pwd), root))
			event->head.flags |= HAS_DIRECTORY;
		event->directory_end = event->path_bytes;
		struct place outer = PLACE(parent, fs, root);
		if (!event->neighbours[0] && outer.dentry && add_path(event, root, outer))
			event->jailer = BPF_CORE_READ(parent, tgid);
	}

	__u64 start = BPF_CORE_READ(task, mm, arg_start), bytes = BPF_CORE_READ(task, mm, arg_end) - start;
	__u64 at = (event->called_bytes + event->path_bytes) & (2 * PATH_BYTES - 1);
	if (bytes > COMMAND_BYTES || bpf_probe_read_user(&event->data[at], bytes, (void *)start)) {
		event->head.flags |= DATA_IS_CUT;
		bytes = 0;
	}
	// Nothing keeps a script from being changed or deleted while it runs.
	__u64 wake = event->head.flags & OF_A_SCRIPT ? BPF_RB_FORCE_WAKEUP : wake_if_new(event);
	__u64 size = __builtin_offsetof(struct process, data) + at + bytes;
	barrier_var(size);
	if (size > sizeof(*event) || bpf_ringbuf_output(&events, event, size, wake))
		count_lost(PROCESS);
	return 0;
}

struct packet { struct flow_key key; __u32 payload_at; __u8 tcp_flags; };
enum end { SOURCE, DESTINATION };

// Reads the headers, and takes `remote` for the other host. Returns false if they are cut short.
static __always_inline bool parse(struct __sk_buff *skb, enum end remote, struct packet *packet)
{
	struct flow *flow = &packet->key.flow;
	__u8 header[14], protocol;
	__u32 at;

	if (bpf_skb_load_bytes(skb, 0, header, 10))
		return false;
	if (header[0] >> 4 == 4) {
		protocol = header[9];
		at = (header[0] & 15) * 4;
		flow->address[2] = bpf_htonl(0xffff);
		if (bpf_skb_load_bytes(skb, 12 + 4 * remote, &flow->address[3], 4))
			return false;
	} else {
		protocol = header[6];
		at = 40;
		if (bpf_skb_load_bytes(skb, 8 + 16 * remote, flow->address, 16))
			return false;
		// Hop-by-hop options, routing and destination options.
		for (int step = 0; step < 4 && (protocol == 0 || protocol == 43 || protocol == 60); step++) {
			if (bpf_skb_load_bytes(skb, at, header, 2))
				return false;
			protocol = header[0];
			at += 8 + 8 * header[1];
		}
	}
	flow->protocol = protocol;
	packet->key.socket = bpf_get_socket_cookie(skb);
	if (protocol == TCP && !bpf_skb_load_bytes(skb, at, header, 14)) {
		packet->payload_at = at + (header[12] >> 4) * 4;
		packet->tcp_flags = header[13];
	} else if (protocol == UDP && !bpf_skb_load_bytes(skb, at, header, 8)) {
		packet->payload_at = at + 8;
	} else {
		return true;
	}
	flow->remote_port = header[2 * remote] << 8 | header[2 * remote + 1];
	flow->local_port = header[2 - 2 * remote] << 8 | header[3 - 2 * remote];
	return true;
}

static __always_inline bool is_ipv4(struct flow *flow)
{
	return !flow->address[0] && !flow->address[1] && flow->address[2] == bpf_htonl(0xffff);
}

// NAT may give a reply another local port than the call had, so the socket stands for that.
static __always_inline struct flow_key key_of(struct packet *packet)
{
	struct flow_key key = packet->key;
	key.flow.local_port = 0;
	return key;
}

// Of a socket that is older than the probes, the only sign is a listener on its own port.
static __always_inline bool was_accepted(struct __sk_buff *skb, __u64 socket, struct bpf_sock_tuple *own, bool ipv4)
{
	if (bpf_map_lookup_elem(&accepted, &socket))
		return true;
	struct bpf_sock *listener = ipv4 ? bpf_sk_lookup_tcp(skb, own, sizeof(own->ipv4), BPF_F_CURRENT_NETNS, 0)
					 : bpf_sk_lookup_tcp(skb, own, sizeof(own->ipv6), BPF_F_CURRENT_NETNS, 0);
	if (!listener)
		return false;
	bpf_sk_release(listener);
	return true;
}

static __always_inline void report_flow(struct __sk_buff *skb, struct packet *packet, struct bpf_sock_tuple *own)
{
	struct flow_key key = key_of(packet);
	struct flow_state *known = bpf_map_lookup_elem(&flows, &key);
	struct flow_state state = { bpf_ktime_get_boot_ns(), 0 };
	struct flow *flow = &packet->key.flow;

	if (known) {
		if (known->flags & REPEATED && (__s64)(state.reported_ns - known->reported_ns) < (__s64)REPORT_EVERY_NS)
			return;
		state.flags = known->flags;
	} else if (flow->protocol == TCP && !(packet->tcp_flags & SYN) && was_accepted(skb, key.socket, own, is_ipv4(flow))) {
		state.flags = INBOUND;
	}
	struct connection event = { { state.reported_ns, CONNECTION, state.flags }, *flow };
	if (bpf_ringbuf_output(&events, &event, sizeof(event), wake_if_filling()))
		return count_lost(CONNECTION);
	state.flags |= REPEATED;
	bpf_map_update_elem(&flows, &key, &state, BPF_ANY);
}

// `room` must be a constant power of two.
static __always_inline void report_lookup(struct __sk_buff *skb, struct packet *packet, __u64 bytes, __u64 room)
{
	struct lookup *event = bpf_ringbuf_reserve(&events, __builtin_offsetof(struct lookup, data) + room, 0);
	__u32 flags = packet->key.flow.protocol == TCP ? STREAM : 0;

	if (!event)
		return count_lost(LOOKUP);
	barrier_var(bytes);
	if (bytes > room) {
		bytes = room;
		flags |= DATA_IS_CUT;
	}
	// The same number, in a form that older verifiers can see is not 0.
	barrier_var(bytes);
	bytes = ((bytes - 1) & (room - 1)) + 1;
	if (bpf_skb_load_bytes(skb, packet->payload_at, event->data, bytes))
		flags |= DATA_IS_CUT;
	event->head = (struct head){ bpf_ktime_get_boot_ns(), LOOKUP, flags };
	event->bytes = bytes;
	event->split_bytes = skb->gso_size;
	bpf_ringbuf_submit(event, wake_if_filling());
}

// The verifier takes a socket's fields only one by one, each at a constant offset.
#define FIELD(field) ({ __u32 value = *(volatile typeof(field) *)&(field); barrier_var(value); value; })
#define COPY_ADDRESS(to, from) ({ to[0] = FIELD(from[0]); to[1] = FIELD(from[1]); to[2] = FIELD(from[2]); to[3] = FIELD(from[3]); })

SEC("sockops")
int on_handshake(struct bpf_sock_ops *operation)
{
	if (operation->op == BPF_SOCK_OPS_PASSIVE_ESTABLISHED_CB) {
		__u64 socket = bpf_get_socket_cookie(operation);
		bool yes = true;
		bpf_map_update_elem(&accepted, &socket, &yes, BPF_ANY);
	}
	return 1;
}

static __always_inline int note_address(struct bpf_sock_addr *call, struct flow *flow)
{
	__u64 socket = bpf_get_socket_cookie(call);

	flow->remote_port = bpf_ntohs(FIELD(call->user_port));
	if (bpf_map_update_elem(&addressed, &socket, flow, BPF_ANY)) {
		count_lost(CONNECTION);
		count_lost(LOOKUP);
	}
	return 1;
}

SEC("cgroup/sendmsg4")
int on_address4(struct bpf_sock_addr *call)
{
	struct flow flow = { { 0, 0, bpf_htonl(0xffff), FIELD(call->user_ip4) } };
	return note_address(call, &flow);
}

SEC("cgroup/sendmsg6")
int on_address6(struct bpf_sock_addr *call)
{
	struct flow flow = {};
	COPY_ADDRESS(flow.address, call->user_ip6);
	return note_address(call, &flow);
}

SEC("cgroup_skb/egress")
int on_send(struct __sk_buff *skb)
{
	struct packet packet = {};
	struct flow *flow = &packet.key.flow;
	struct bpf_sock_tuple own = {};
	struct bpf_sock *socket = skb->sk;

	if (!parse(skb, DESTINATION, &packet)) {
		count_lost(CONNECTION);
		return 1;
	}
	// Anyone can draw this reply, in any other host's name.
	if ((packet.tcp_flags & (SYN | ACK)) == (SYN | ACK))
		return 1;

	// NAT has been applied by now. A connected socket still knows where it meant to send.
	struct flow meant = *flow;
	meant.remote_port = 0;
	if (socket) {
		__u16 port = bpf_htons((__u16)socket->src_port);
		meant.remote_port = bpf_ntohs(socket->dst_port);
		if (is_ipv4(flow)) {
			meant.address[3] = FIELD(socket->dst_ip4);
			own.ipv4.daddr = FIELD(socket->src_ip4);
			own.ipv4.dport = port;
		} else {
			COPY_ADDRESS(meant.address, socket->dst_ip6);
			COPY_ADDRESS(own.ipv6.daddr, socket->src_ip6);
			own.ipv6.dport = port;
		}
	}
	struct flow *named = flow->protocol == UDP ? bpf_map_lookup_elem(&addressed, &packet.key.socket) : 0;
	if (named && named->remote_port) {
		bool is_connected = meant.remote_port;
		__builtin_memcpy(meant.address, named->address, sizeof(meant.address));
		meant.remote_port = named->remote_port;
		// Its next datagram need name no address.
		if (is_connected)
			bpf_map_delete_elem(&addressed, &packet.key.socket);
	}
	bool is_lookup = flow->remote_port == 53 || meant.remote_port == 53;
	if (is_lookup && packet.payload_at && skb->len > packet.payload_at) {
		__u64 bytes = skb->len - packet.payload_at;
		if (bytes <= SHORT_LOOKUP_BYTES)
			report_lookup(skb, &packet, bytes, SHORT_LOOKUP_BYTES);
		else
			report_lookup(skb, &packet, bytes, LOOKUP_BYTES);
	}
	report_flow(skb, &packet, &own);

	__u32 differs = meant.remote_port ^ flow->remote_port;
	for (int word = 0; word < 4; word++)
		differs |= meant.address[word] ^ flow->address[word];
	if (meant.remote_port && packet.payload_at && differs) {
		*flow = meant;
		report_flow(skb, &packet, &own);
	}
	return 1;
}

// Notes who spoke first over UDP, so that a server's replies are not taken for calls to many ports.
SEC("cgroup_skb/ingress")
int on_receive(struct __sk_buff *skb)
{
	struct bpf_sock *socket = skb->sk;
	struct flow_state state = { 0, INBOUND };
	struct packet packet = {};

	// That is also the state of a UDP socket that is not connected.
	if (socket && socket->state == BPF_TCP_CLOSE && parse(skb, SOURCE, &packet) &&
	    packet.key.flow.protocol == UDP) {
		struct flow_key key = key_of(&packet);
		if (!bpf_map_lookup_elem(&flows, &key))
			bpf_map_update_elem(&flows, &key, &state, BPF_NOEXIST);
	}
	return 1;
}
