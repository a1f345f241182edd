/* As much of Python's stable ABI as wire.c uses, so that one build needs no headers and serves every Python. */
#pragma once
#include <sys/types.h>

typedef struct PyObject PyObject;
typedef struct {
    char* buf;
    PyObject* obj;
    ssize_t len;
    void* unused[7];
} Py_buffer;
typedef struct {
    const char* name;
    PyObject* (*function)(PyObject* self, PyObject* const* arguments, ssize_t count);
    int flags;
    const char* doc;
} PyMethodDef;
enum { METH_FASTCALL = 0x80, PyBUF_SIMPLE = 0, PyBUF_WRITABLE = 1 };

int PyObject_GetBuffer(PyObject*, Py_buffer*, int flags), PyDict_Next(PyObject*, ssize_t* at, PyObject**, PyObject**);
void PyBuffer_Release(Py_buffer*), PyErr_Clear(void), Py_DecRef(PyObject*);
void *PyEval_SaveThread(void), PyEval_RestoreThread(void*);
long PyLong_AsLong(PyObject*), PyLong_AsLongAndOverflow(PyObject*, int* overflow);
double PyFloat_AsDouble(PyObject*);
char* PyBytes_AsString(PyObject*);
ssize_t PyBytes_Size(PyObject*);
PyObject *Py_BuildValue(const char* format, ...), *PyObject_CallFunction(PyObject*, const char* format, ...);
PyObject *PyBool_FromLong(long), *PyFloat_FromDouble(double), *PyBytes_FromStringAndSize(const char*, ssize_t);
PyObject *PyObject_Type(PyObject*), *PyObject_GetAttr(PyObject*, PyObject*), *PyDict_GetItem(PyObject*, PyObject*);
PyObject* PyCFunction_NewEx(PyMethodDef*, PyObject* self, PyObject* module);
