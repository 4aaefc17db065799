//go:build cgo

#include <ctype.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/socket.h>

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
