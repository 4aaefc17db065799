module tbmirror

go 1.26.8
