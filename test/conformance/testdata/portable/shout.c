//go:build cgo

#include <ctype.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "_cgo_export.h"

static void *shout(void *text) {
	for (char *c = text; *c; c++) {
		*c = toupper(*c);
	}
	shouted(text);
	return NULL;
}

void shoutOnAThread(char *text) {
	pthread_t thread;
	pthread_create(&thread, NULL, shout, text);
	pthread_join(thread, NULL);
}

void openFile(void) {
	fopen("of-c", "w");
	fputs("C has opened a file\n", stderr);
}

void openSocket(void) { socket(AF_INET, SOCK_STREAM, 0); }

void forbidPoll(void) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
		BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_poll, 0, 1),
		BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
		BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
	};
	struct sock_fprog program = {4, code};
	prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
	syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
}
