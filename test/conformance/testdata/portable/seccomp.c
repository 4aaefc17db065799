//go:build cgo

// These stand in for a shared libseccomp, whose calls the linker cannot wrap. A context is a struct sock_fprog.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <unistd.h>

long installInline(void *program) {
	long result = SYS_seccomp;
	__asm__ volatile("syscall" : "+a"(result) : "D"(SECCOMP_SET_MODE_FILTER), "S"(SECCOMP_FILTER_FLAG_TSYNC), "d"(program) : "rcx", "r11", "memory");
	return result;
}

int seccomp_load(void *context) { return installInline(context); }

int seccomp_export_bpf(struct sock_fprog *context, int fd) { return write(fd, context->filter, 8 * context->len) < 0; }

int seccomp_attr_get(void *context, int attribute, uint32_t *value) {
	*value = 1;
	return 0;
}
