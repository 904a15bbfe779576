// SPDX-License-Identifier: MIT OR GPL-2.0-only
//
// Lists the IP sockets that a process holds in a network namespace other than its own.
// `src/strays.rs` reads the list. After a change, run `probes/build`.

#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>

char LICENSE[] SEC("license") = "Dual MIT/GPL";

// The kernel's types, with only the fields that are read. The loader finds their real offsets.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct net { int unread; };
struct nsproxy { struct net *net_ns; };
struct task_struct { struct nsproxy *nsproxy; };
struct inode { unsigned short i_mode; unsigned long i_ino; };
struct file { struct inode *f_inode; void *private_data; };
struct in6_addr { union { __u32 u6_addr32[4]; } in6_u; };
typedef struct { struct net *net; } possible_net_t;
struct sock_common {
	__u32 skc_daddr, skc_rcv_saddr;
	__u16 skc_dport, skc_num, skc_family;
	unsigned char skc_state;
	possible_net_t skc_net;
	struct in6_addr skc_v6_daddr, skc_v6_rcv_saddr;
};
struct sock { struct sock_common __sk_common; __u16 sk_type, sk_protocol; };
struct socket { struct sock *sk; };
struct bpf_iter_meta { struct seq_file *seq; };
struct bpf_iter__task_file { struct bpf_iter_meta *meta; struct task_struct *task; struct file *file; };
#pragma clang attribute pop

enum { S_IFMT = 0170000, S_IFSOCK = 0140000, AF_INET = 2, AF_INET6 = 10 };

// An IPv4 address is in the first word.
struct stray {
	__u32 local[4], remote[4], inode;
	__u16 family, type, protocol, state, local_port, remote_port;
};

SEC("iter/task_file")
int on_open_file(struct bpf_iter__task_file *at)
{
	struct task_struct *task = at->task;
	struct file *file = at->file;
	struct stray stray = {};

	if (!task || !file || (file->f_inode->i_mode & S_IFMT) != S_IFSOCK)
		return 0;
	struct socket *socket = BPF_CORE_READ(file, private_data);
	struct sock *sock = BPF_CORE_READ(socket, sk);
	stray.family = BPF_CORE_READ(sock, __sk_common.skc_family);
	if (stray.family != AF_INET && stray.family != AF_INET6)
		return 0;
	if (BPF_CORE_READ(sock, __sk_common.skc_net.net) == BPF_CORE_READ(task, nsproxy, net_ns))
		return 0;

	if (stray.family == AF_INET) {
		stray.local[0] = BPF_CORE_READ(sock, __sk_common.skc_rcv_saddr);
		stray.remote[0] = BPF_CORE_READ(sock, __sk_common.skc_daddr);
	} else if (bpf_core_field_exists(sock->__sk_common.skc_v6_daddr)) {
		BPF_CORE_READ_INTO(&stray.local, sock, __sk_common.skc_v6_rcv_saddr);
		BPF_CORE_READ_INTO(&stray.remote, sock, __sk_common.skc_v6_daddr);
	}
	stray.inode = BPF_CORE_READ(file, f_inode, i_ino);
	stray.type = BPF_CORE_READ(sock, sk_type);
	stray.protocol = BPF_CORE_READ(sock, sk_protocol);
	stray.state = BPF_CORE_READ(sock, __sk_common.skc_state);
	stray.local_port = BPF_CORE_READ(sock, __sk_common.skc_num);
	stray.remote_port = bpf_ntohs(BPF_CORE_READ(sock, __sk_common.skc_dport));
	bpf_seq_write(at->meta->seq, &stray, sizeof(stray));
	return 0;
}
