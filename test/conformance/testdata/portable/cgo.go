package main

/*
#include <stdlib.h>
#include <unistd.h>

void shoutOnAThread(char *text);
void openFile(void);
void openSocket(void);
void openBriefly(void);
void installFilter(char *how);
*/
import "C"

import (
	"fmt"
	"os"
	"unsafe"
)

func init() {
	if C.getenv(C.CString("REPRISE_HOST")) != nil {
		panic("C code sees a variable that Go code does not")
	}
	swapInC = func(fd uintptr) {
		zeros, err := os.OpenFile("/dev/zero", os.O_RDWR, 0)
		check(err)
		C.dup2(C.int(zeros.Fd()), C.int(fd))
		check(zeros.Close())
	}
	filterInC = func(how string) { C.installFilter(C.CString(how)) }
	tidyInC = func() { C.closefrom(3) }
	openInC = func(what string) {
		switch what {
		case "file":
			C.openFile()
		case "socket":
			C.openSocket()
		default:
			C.openBriefly()
		}
	}
	shout = func(text string) string {
		inC := C.CString(text)
		defer C.free(unsafe.Pointer(inC))
		C.shoutOnAThread(inC)
		return C.GoString(inC)
	}
}

//export shouted
func shouted(text *C.char) { fmt.Println("a thread of C made", C.GoString(text)) }
