//go:build cgo

#include <ctype.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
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

void openBriefly(void) {
	struct sockaddr_in nobody = {.sin_family = AF_INET, .sin_port = htons(9), .sin_addr = {htonl(INADDR_LOOPBACK)}};
	int fd = socket(AF_INET, SOCK_DGRAM, 0);
	connect(fd, (struct sockaddr *)&nobody, sizeof nobody); // this sends nothing
	close(fd);
	fclose(fopen("of-c", "w"));
}

long installInline(void *program);
int seccomp_load(void *context);

static int forbiddenCall(char *how) {
	return strstr(how, "harmless") ? SYS_memfd_create : SYS_poll;
}

// forbid installs a filter that kills for one call, in the way that is named.
static void *forbid(void *how) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
		BPF_JUMP(BPF_JMP | BPF_JEQ, forbiddenCall(how), 0, 1),
		BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
		BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
	};
	struct sock_fprog program = {4, code};
	long result;
	prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
	if (!strcmp(how, "prctl") || !strcmp(how, "thread")) {
		result = prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
	} else if (!strcmp(how, "inline")) {
		result = installInline(&program);
	} else if (strstr(how, "library")) {
		forbid("harmless"); // to read the next filter, the wrapper may make no call that this one forbids
		result = seccomp_load(&program);
	} else {
		result = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
	}
	if (result != 0) {
		abort();
	}
	return NULL;
}

void installFilter(char *how) {
	pthread_t thread;
	if (strcmp(how, "thread")) {
		forbid(how);
	} else {
		pthread_create(&thread, NULL, forbid, how);
		pthread_join(thread, NULL);
	}
}
